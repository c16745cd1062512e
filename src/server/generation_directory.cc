#include "server/generation_directory.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include "runtime/file_descriptor.h"
#include "service/atomic_slot.h"
#include "service/counter_file.h"
#include "spdlog/spdlog.h"

namespace sidewinder {
namespace {

using MarkSlot = AtomicSlot<sizeof(WriteMark)>;

// Returns null if the file cannot be opened with `flags`, or has no space.
std::shared_ptr<MarkSlot> MapMarkSlot(const std::filesystem::path& path, int flags) {
  const FileDescriptor descriptor(open(path.c_str(), O_RDWR | O_CLOEXEC | flags, 0600));
  if (!descriptor.IsOpen() || posix_fallocate(descriptor.get(), 0, sizeof(MarkSlot)) != 0) return nullptr;
  void* address = mmap(nullptr, sizeof(MarkSlot), PROT_READ | PROT_WRITE, MAP_SHARED, descriptor.get(), 0);
  if (address == MAP_FAILED) return nullptr;
  return {static_cast<MarkSlot*>(address), [](MarkSlot* slot) { munmap(slot, sizeof(MarkSlot)); }};
}

}  // namespace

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

WriteMark GenerationDirectory::LoadMark(ReplicaId replica_id) {
  const std::shared_ptr<MarkSlot> slot = MapMarkSlot(GetFilePath(replica_id, "mark"), 0);
  WriteMark mark;
  if (const auto bytes = slot ? slot->LoadBytes() : std::nullopt)
    std::memcpy(&mark, bytes->data(), bytes->size());
  return mark;
}

GenerationStore::MarkWriter GenerationDirectory::OpenMarkWriter(ReplicaId replica_id) {
  std::shared_ptr<MarkSlot> slot = MapMarkSlot(GetFilePath(replica_id, "mark"), O_CREAT);
  if (!slot) {
    spdlog::error("run_directory is not writable, so an old copy of replica_id={:016x} may go unnoticed",
                  replica_id);
  }
  return [slot = std::move(slot)](const WriteMark& mark) {
    if (slot) slot->StoreBytes(&mark, sizeof(mark));
  };
}

void GenerationDirectory::EraseGeneration(ReplicaId replica_id) {
  unlink(GetFilePath(replica_id, "mark").c_str());
  EraseCounterFile(GetFilePath(replica_id, "generation"));
  EraseCounterFile(GetFilePath(replica_id, "revoked"));
}

std::filesystem::path GenerationDirectory::GetFilePath(ReplicaId replica_id, const char* extension) const {
  return directory_ / fmt::format("{:016x}.{}", replica_id, extension);
}

}  // namespace sidewinder
