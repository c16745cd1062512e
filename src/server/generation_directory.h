#pragma once

#include <filesystem>

#include "replica/generation_store.h"

namespace sidewinder {

// Keeps one counter file per replica in the server's `run_directory`. A value that cannot be stored is
// erased, so the next daemon asks a controller for it.
class GenerationDirectory final : public GenerationStore {
 public:
  // Creates `directory` if it is missing. Fails unless it is writable.
  static absl::Status CreateDirectory(const std::filesystem::path& directory);

  explicit GenerationDirectory(std::filesystem::path directory) : directory_(std::move(directory)) {}

  std::optional<uint64_t> LoadGeneration(ReplicaId replica_id) override;
  void StoreGeneration(ReplicaId replica_id, uint64_t generation) override;
  void EraseGeneration(ReplicaId replica_id) override;

 private:
  std::filesystem::path GetFilePath(ReplicaId replica_id) const;

  const std::filesystem::path directory_;
};

}  // namespace sidewinder
