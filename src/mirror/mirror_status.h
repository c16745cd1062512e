#pragma once

#include <string>
#include <vector>

#include "base/time.h"
#include "base/types.h"
#include "proto/host.pb.h"

namespace sidewinder {

enum class VolumeState {
  kOpening,    // Not serving yet; requests wait.
  kHealthy,    // Every replica that the volume needs is in sync.
  kDegraded,   // A replica is stale and not being resynced.
  kResyncing,  // A stale replica is being resynced or is rejoining.
  kStalled,    // No in-sync replica answers; requests wait.
  kStopped,    // Detached or fenced; requests fail.
};

enum class ReplicaState { kInSync, kStale, kResyncing };

struct ReplicaStatus {
  ReplicaId replica_id = 0;
  ReplicaState state = ReplicaState::kStale;
  bool is_connected = false;
  bool is_missing = false;      // Its server answers, and does not have it.
  bool is_rolled_back = false;  // It lacks writes that it acknowledged.
  bool is_excluded = false;     // While opening: the records that the attach has read omit it.
  uint64_t resync_remaining_bytes = 0;
  uint64_t resync_copied_bytes = 0;  // Since it was last in sync.
  bool is_resync_stuck = false;
  bool has_repairable_damage = false;
  uint32_t missing_snapshot_count = 0;
  bool is_required = false;  // Only in quorum mode: writes wait for it.
};

// Totals since the mirror was created.
struct MirrorCounters {
  uint64_t read_count = 0;  // After splitting at kMaxDataLength.
  uint64_t hedged_read_count = 0;
  uint64_t repaired_read_count = 0;
  uint64_t repaired_bytes = 0;  // Damaged, and then overwritten.
  uint64_t prepared_ejection_count = 0;
  uint64_t resync_copied_bytes = 0;
  uint64_t compared_bytes = 0;
  Duration queue_time{};  // For each write, its longest time in the queues of a required replica.
};

struct MirrorStatus {
  VolumeState state = VolumeState::kOpening;
  std::string wait_reason;              // In kOpening and kStalled: which server is awaited, and why.
  bool has_unreportable_state = false;  // In kOpening: a detach would erase a record that etcd cannot take.
  uint64_t generation = 0;
  uint64_t ejection_count = 0;
  uint64_t unreconciled_bytes = 0;  // In-sync replicas may differ here by unacknowledged writes.
  uint64_t scrub_remaining_bytes = 0;
  Duration silence_duration{};  // Since the server of an in-sync replica last answered.
  std::vector<ReplicaStatus> replicas;
  MirrorCounters counters;
  std::vector<ByteRange> unreadable_ranges;
  std::vector<ByteRange> disputed_ranges;  // See Replica::disputed_blocks.
  // See AttachmentStatus for these three.
  bool has_snapshot_work = false;
  std::string snapshot_error;
  uint64_t revert_offset = 0;
};

struct MirrorEvent {
  enum class Kind {
    kServing,  // The attach or restart has committed its record.
    kEjected,  // Committed. `detail` holds the evidence.
    kRetired,  // Dropped from the in-sync set at the end of a move.
    kRejoined,
    kRolledBack,
    kUnverified,  // The only in-sync replica serves, but no node knows whether it has the last writes.
    kFenced,      // Another owner exists; the mirror has stopped and erased its state.
    kRepaired,
    kUnreadable,      // Sectors are damaged on every in-sync replica.
    kUnverifiedCopy,  // Ambiguous sectors are overwritten; see VolumeDivergence.
  };

  Kind kind{};
  ReplicaId replica_id = 0;  // 0 if the event concerns the whole volume.
  std::string server;
  std::string detail;
};

struct ScrubResult {
  uint64_t compared_bytes = 0;
  uint64_t mismatch_bytes = 0;
  uint64_t repaired_bytes = 0;
  std::vector<ByteRange> mismatched_ranges;
  std::vector<ByteRange> unreadable_ranges;
  pb::SnapshotScrubResult snapshots;
};

}  // namespace sidewinder
