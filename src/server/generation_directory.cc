#include "server/generation_directory.h"

#include <unistd.h>

#include "service/counter_file.h"
#include "spdlog/spdlog.h"

namespace sidewinder {

absl::Status GenerationDirectory::CreateDirectory(const std::filesystem::path& directory) {
  std::error_code error;
  std::filesystem::create_directories(directory, error);
  if (!error && access(directory.c_str(), W_OK | X_OK) == 0) return absl::OkStatus();
  const int error_number = error ? error.value() : errno;
  return absl::ErrnoToStatus(error_number,
                             fmt::format("run_directory {} is not writable", directory.string()));
}

std::optional<uint64_t> GenerationDirectory::LoadGeneration(ReplicaId replica_id) {
  return LoadCounterFile(GetFilePath(replica_id, "generation"));
}

void GenerationDirectory::StoreGeneration(ReplicaId replica_id, uint64_t generation) {
  StoreCounter(replica_id, "generation", generation);
}

uint64_t GenerationDirectory::LoadRevokedGeneration(ReplicaId replica_id) {
  return LoadCounterFile(GetFilePath(replica_id, "revoked")).value_or(0);
}

void GenerationDirectory::StoreRevokedGeneration(ReplicaId replica_id, uint64_t generation) {
  StoreCounter(replica_id, "revoked", generation);
}

void GenerationDirectory::StoreCounter(ReplicaId replica_id, const char* extension, uint64_t value) {
  const absl::Status status = StoreCounterFile(GetFilePath(replica_id, extension), value);
  if (status.ok()) return;
  spdlog::error(
      "run_directory is not writable, so replica_id={:016x} will need a controller after a restart: {}",
      replica_id, status.ToString());
  EraseGeneration(replica_id);
}

void GenerationDirectory::EraseGeneration(ReplicaId replica_id) {
  EraseCounterFile(GetFilePath(replica_id, "generation"));
  EraseCounterFile(GetFilePath(replica_id, "revoked"));
}

std::filesystem::path GenerationDirectory::GetFilePath(ReplicaId replica_id, const char* extension) const {
  return directory_ / fmt::format("{:016x}.{}", replica_id, extension);
}

}  // namespace sidewinder
