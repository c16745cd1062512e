#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <optional>
#include <tuple>

#include "base/types.h"

// The rule by which an attach or a restart chooses its first in-sync set, as a pure function. Recovery calls
// it, and tests/model searches it exhaustively.
namespace sidewinder {

// A set of replicas, one bit per slot.
using ReplicaMask = unsigned;
inline constexpr ReplicaMask kAllReplicasMask = ~0U;
// Stands for the members of a record that the layout lacks. They cannot be fenced.
inline constexpr ReplicaMask kUnknownReplicaMask = 1U << kMaxReplicaCount;

struct RecordSummary {
  std::tuple<uint64_t, uint64_t, uint64_t> version;
  ReplicaMask member_mask = 0;
  ReplicaMask suspect_mask = 0;  // The members that a lost final record may have ejected.
};

struct AttachEvidence {
  std::optional<RecordSummary> etcd_record;
  // The last committed record, if a clean grant or the state file provides it.
  std::optional<RecordSummary> witness_record;
  // By slot. Absent if the replica has not been opened or holds no record.
  std::array<std::optional<RecordSummary>, kMaxReplicaCount> replica_records;
  ReplicaMask layout_mask = 0;
  ReplicaMask fenced_mask = 0;    // They refuse earlier owners, and hold every write that they acknowledged.
  ReplicaMask lost_mask = 0;      // An operator has accepted the loss of the writes that only they hold.
  bool is_etcd_outdated = false;  // A replica has history that etcd lacks, so etcd's set proves nothing.
  bool may_witness_be_copy = false;  // Rules out (b) below. Without etcd, (a) then needs the whole layout.
  bool may_skip = false;             // etcd has confirmed quorum mode since the fences; see (c) below.
};

struct AttachDecision {
  // The replicas that may be in sync. Those that the attach does not keep are ejected.
  ReplicaMask member_mask = 0;
  // The members whose ejection was prepared, and may have been committed. Without a witness, they serve only
  // if every other member was declared lost.
  ReplicaMask suspect_mask = 0;
  // The replicas that are not fenced, and may hold a later record or the only current copy.
  ReplicaMask unfenced_mask = 0;
  // The one replica that would be in `unfenced_mask` without (c) below.
  ReplicaMask skipped_mask = 0;
  // The replicas that a resync has started to change. They may mix old and new blocks.
  ReplicaMask inconsistent_mask = 0;
  // The fenced members, or 0 if the attach must wait.
  ReplicaMask candidate_mask = 0;
};

// There are candidates once no unseen replica can hold a later committed record:
//   (a) every replica of etcd's set, which contains the true in-sync set, is fenced or lost;
//   (b) one member is fenced, and a witness provides the last committed record; or
//   (c) in quorum mode, all but one replica of (a) are fenced. Its owner needs etcd to rely on that one
//   alone.
AttachDecision DecideAttach(const AttachEvidence& evidence);

// True if the replicas of `confirmed_mask`, which no later owner had fenced, rule out that one has skipped
// the others. Writes wait for the replicas of `required_mask`.
inline bool IsOwnershipConfirmed(ReplicaMask confirmed_mask, ReplicaMask in_sync_mask,
                                 ReplicaMask required_mask) {
  return std::popcount(confirmed_mask & in_sync_mask) >= 2 || (required_mask & ~confirmed_mask) == 0;
}

}  // namespace sidewinder
