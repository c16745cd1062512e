#pragma once

#include <filesystem>

#include "replica/generation_store.h"

namespace sidewinder {

// Keeps the counter files and the mark of each replica in the server's `run_directory`. A value that cannot
// be stored is erased, so the next daemon asks a controller for it.
class GenerationDirectory final : public GenerationStore {
 public:
  // Creates `directory` if it is missing. Fails unless it is writable.
  static absl::Status CreateDirectory(const std::filesystem::path& directory);

  explicit GenerationDirectory(std::filesystem::path directory) : directory_(std::move(directory)) {}

  std::optional<uint64_t> LoadGeneration(ReplicaId replica_id) override;
  void StoreGeneration(ReplicaId replica_id, uint64_t generation) override;
  uint64_t LoadRevokedGeneration(ReplicaId replica_id) override;
  void StoreRevokedGeneration(ReplicaId replica_id, uint64_t generation) override;
  WriteMark LoadMark(ReplicaId replica_id) override;
  MarkWriter OpenMarkWriter(ReplicaId replica_id) override;
  void EraseGeneration(ReplicaId replica_id) override;

 private:
  void StoreCounter(ReplicaId replica_id, const char* extension, uint64_t value);
  std::filesystem::path GetFilePath(ReplicaId replica_id, const char* extension) const;

  const std::filesystem::path directory_;
};

}  // namespace sidewinder
