#pragma once

#include <map>
#include <optional>
#include <set>

#include "base/event_loop.h"
#include "proto/server.pb.h"
#include "protocol/frame.h"
#include "store/snapshot_store.h"
#include "store/store.h"

namespace sidewinder {

class ReplicaTable;

// Remembers the unreadable sectors that requests have found or stored on one disk, until they are readable or
// overwritten. Heads, snapshots and clones share sectors, so damage in one is *unverified* in the others
// until a background read has tested them. Each replica's metadata stores a cover of its damage for the next
// mount. See journal/known-damage.md.
class DamageTracker {
 public:
  static constexpr size_t kMaxStoredRangeCount = 24;
  // Runs when a read of the tracker has found or ended damage in that range of a head.
  using HeadHandler = absl::AnyInvocable<void(ReplicaId replica_id, ByteRange range)>;

  DamageTracker(EventLoop& loop, Store& store, ReplicaTable& replicas, MergePacer& pacer,
                HeadHandler head_handler);

  // Call it once the table has loaded the replicas.
  void LoadStoredDamage();

  // These two bracket each read, hash, write or seal.
  void RecordRequest(ReplicaId replica_id, const FrameHeader& request) {
    if (request.IsUnreadableWrite()) [[unlikely]]
      AddUnverifiedRange(GetRequestKey(replica_id, request), request.range());
  }
  void RecordResult(ReplicaId replica_id, const FrameHeader& request, const absl::Status& status) {
    if (!layers_.empty() || !status.ok() || request.IsUnreadableWrite()) [[unlikely]]
      ApplyResult(replica_id, request, status);
  }
  // Call it once `child` may have started with the contents of `parent`.
  void InheritDamage(SnapshotKey parent, SnapshotKey child);
  // Verifies what the store has found by itself since the last call.
  void AddStoreSuspects();

  // Returns the damaged and suspect ranges of the confirmed snapshots. Unverified ranges add only an entry.
  std::map<SnapshotKey, RangeSet> ListSnapshotDamage() const;
  void AddToReport(pb::DiskReport& report) const;

 private:
  struct LayerDamage {
    RangeSet damaged_ranges;
    RangeSet temporary_ranges;  // The part of those that a read error causes.
    RangeSet unverified_ranges;
    MonotonicTime probation_end_time;  // Of the last new read error.
    bool is_full = false;              // Verification waits until repairs have reduced `damaged_ranges`.
  };

  static SnapshotKey GetRequestKey(ReplicaId replica_id, const FrameHeader& request) {
    return {replica_id, request.IsSnapshotAccess() ? request.sequence : 0};
  }
  // Returns nothing for a snapshot that does not exist. A head counts as confirmed.
  std::optional<SnapshotState> FindLayerState(SnapshotKey key) const;
  std::map<SnapshotKey, RangeSet> ListStoreSuspects() const;
  // True if reads have found all of the store's `suspect_ranges` intact. A deleted layer with several
  // children stays suspect although each of them has been repaired.
  bool IsDisproved(SnapshotKey key, RangeSet suspect_ranges) const;

  void ApplyResult(ReplicaId replica_id, const FrameHeader& request, const absl::Status& status);
  // Returns whether the damaged ranges have changed.
  bool RecordRead(SnapshotKey key, ByteRange range, const absl::Status& status);
  bool ClearRange(SnapshotKey key, ByteRange range);
  void AddUnverifiedRange(SnapshotKey key, ByteRange range);
  // Adds `ranges` to every layer of the replica, and of those that it was cloned from.
  void SuspectRelatedLayers(ReplicaId replica_id, RangeSet ranges);

  void ScheduleAdvance();
  void Advance();
  void RemoveObsoleteLayers();
  // Returns the number of ranges that the replica had.
  int LimitRanges(ReplicaId replica_id);
  void StoreCover(ReplicaId replica_id);
  // Drops the unverified holes before the returned range.
  std::optional<ByteRange> SelectUnverifiedRange(SnapshotKey key, LayerDamage& layer);
  void StartVerification();
  void ReadLayer(SnapshotKey key, ByteRange range);

  EventLoop& loop_;
  Store& store_;
  SnapshotStore& snapshots_;
  ReplicaTable& replicas_;
  MergePacer& pacer_;
  HeadHandler head_handler_;
  std::map<SnapshotKey, LayerDamage> layers_;
  std::map<SnapshotKey, RangeSet> store_suspects_;  // As of the last AddStoreSuspects.
  std::set<ReplicaId> changed_replica_ids_;         // Their stored covers may be outdated.
  std::set<ReplicaId> storing_replica_ids_;
  SnapshotKey last_verified_key_;
  bool is_verifying_ = false;
  bool is_advance_due_ = false;
  MonotonicTime next_advance_time_;
  Duration retry_delay_ = 1s;
  MonotonicTime retry_time_ = MonotonicTime::max();  // Of the temporary ranges.
  Timer timer_{loop_};
  CallbackScope scope_;
};

}  // namespace sidewinder
