#pragma once

#include <optional>

#include "mirror/io/write_path.h"

namespace sidewinder {

// Tells the servers of a resync's target and of one source how far the two replicas are equal, so that a
// later owner need not compare that part. See journal/resync-ordering.md.
//
// 1. Both servers start a tracker, which records every later write to their replica.
// 2. Once both have answered, a snapshot takes the lowest offset at which the replicas may differ.
// 3. Once the writes that were outstanding at the snapshot have succeeded, the next checkpoint confirms the
//    tracker with that offset, and is also step 1 of the next tracker.
class ProgressRecorder {
 public:
  // Advance requires the stream that `target` has now, and the role kTarget.
  ProgressRecorder(MirrorContext& context, const WritePath& write_path, Replica& target)
      : context_(context), write_path_(write_path), target_(target) {}

  void Advance();

 private:
  struct Snapshot {
    uint64_t equal_end_offset;
    MonotonicTime time;
    uint64_t last_write_sequence;
    uint64_t divergence_count;
  };

  // Returns the readable replica that has the stream `source_stream_number_`, or null.
  Replica* FindSource() const;
  void TakeSnapshot();
  bool AreSnapshotWritesAnswered() const;
  void SendCheckpoint(Replica& source);

  MirrorContext& context_;
  const WritePath& write_path_;
  Replica& target_;
  std::optional<MonotonicTime> next_checkpoint_time_;
  // These four describe the latest tracker.
  uint64_t tracker_id_ = 0;
  uint64_t source_stream_number_ = 0;
  int started_count_ = 0;  // Servers that have started it.
  std::optional<Snapshot> snapshot_;
  uint64_t confirmed_offset_ = 0;
  int outstanding_count_ = 0;
  CallbackScope scope_;
};

// Returns the blocks in which `target`, when it was last opened, equaled a replica of `source_trackers`
// when that one reported them.
BlockSet FindResyncedBlocks(const OpenState& target, std::span<const pb::WriteTracker> source_trackers);

}  // namespace sidewinder
