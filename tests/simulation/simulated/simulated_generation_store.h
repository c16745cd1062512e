#pragma once

#include <map>

#include "replica/generation_store.h"

namespace sidewinder {

class SimulatedGenerationStore final : public GenerationStore {
 public:
  std::optional<uint64_t> LoadGeneration(ReplicaId replica_id) override {
    const auto entry = generations_.find(replica_id);
    return entry == generations_.end() ? std::nullopt : std::optional(entry->second);
  }
  void StoreGeneration(ReplicaId replica_id, uint64_t generation) override {
    generations_[replica_id] = generation;
  }
  uint64_t LoadRevokedGeneration(ReplicaId replica_id) override { return revoked_generations_[replica_id]; }
  void StoreRevokedGeneration(ReplicaId replica_id, uint64_t generation) override {
    revoked_generations_[replica_id] = generation;
  }
  WriteMark LoadMark(ReplicaId replica_id) override { return marks_[replica_id]; }
  MarkWriter OpenMarkWriter(ReplicaId replica_id) override {
    return [this, replica_id](const WriteMark& mark) { marks_[replica_id] = mark; };
  }
  void EraseGeneration(ReplicaId replica_id) override {
    marks_.erase(replica_id);
    generations_.erase(replica_id);
    revoked_generations_.erase(replica_id);
  }

  void LoseMarks() { marks_.clear(); }
  void LosePower() {
    LoseMarks();
    generations_.clear();
    revoked_generations_.clear();
  }

 private:
  std::map<ReplicaId, WriteMark> marks_;
  std::map<ReplicaId, uint64_t> generations_;
  std::map<ReplicaId, uint64_t> revoked_generations_;
};

}  // namespace sidewinder
