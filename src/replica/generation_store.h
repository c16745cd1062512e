#pragma once

#include <optional>

#include "absl/functional/any_invocable.h"
#include "base/types.h"
#include "base/write_mark.h"

namespace sidewinder {

// The lowest generation that may open each replica of a server. A disk can return with an old fence, or be
// too slow to store a new one, so these values are kept outside the disks. They survive the daemon but not
// the machine: a value may be lost, but an older one never returns. See journal/fence-generations.md.
//
// No call waits for a disk. Calls for different replicas may run concurrently.
class GenerationStore {
 public:
  virtual ~GenerationStore() = default;

  virtual std::optional<uint64_t> LoadGeneration(ReplicaId replica_id) = 0;
  virtual void StoreGeneration(ReplicaId replica_id, uint64_t generation) = 0;
  // ReplicaMetadata.revoked_generation, or 0. It is lost only together with the generation.
  virtual uint64_t LoadRevokedGeneration(ReplicaId replica_id) = 0;
  virtual void StoreRevokedGeneration(ReplicaId replica_id, uint64_t generation) = 0;
  // The mark of the replica's last acknowledged write, or WriteMark{}. A later mount of its disk must cover
  // it.
  virtual WriteMark LoadMark(ReplicaId replica_id) = 0;
  // The result replaces that mark by a few memory stores.
  using MarkWriter = absl::AnyInvocable<void(const WriteMark&)>;
  virtual MarkWriter OpenMarkWriter(ReplicaId replica_id) = 0;
  // Erases all three values.
  virtual void EraseGeneration(ReplicaId replica_id) = 0;
};

}  // namespace sidewinder
