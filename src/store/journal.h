#pragma once

#include <array>
#include <list>
#include <memory>
#include <vector>

#include "store/group_commit.h"
#include "store/journal_format.h"
#include "store/retrying_disk.h"
#include "store/sequence_tracker.h"

namespace sidewinder {

// Writes journal entries in batches, each one durable write that waits for no other batch.
//
// The journal consists of segments, and always opens the lowest free one, so it cycles through a small area
// unless a checkpoint is late. A segment's marker is written in parallel with its first batch, and no batch
// completes before it. A mount therefore reads only the segments in use.
class Journal {
 public:
  // `on_space_available` runs when segments have become free.
  Journal(EventLoop& loop, RetryingDisk& disk, const StoreLayout& layout, uint64_t seed,
          const SequenceTracker& sequences, Task on_space_available);

  // Part of the journal is reserved for metadata, and part of that for confirmations.
  uint64_t GetFreeDataSize() const;
  bool HasSpaceForMetadata() const;
  uint64_t GetUsedSize() const {
    return (layout_.segment_count - free_segment_count_) * layout_.segment_size;
  }
  double GetFillRatio() const { return 1 - static_cast<double>(free_segment_count_) / layout_.segment_count; }
  size_t GetMaxUnconfirmedCount() const { return layout_.segment_size / kBlockSize; }

  // Entries of one class and one commit share a batch; see GroupCommit.
  void AppendEntry(JournalEntry entry, TrafficClass traffic_class, AttemptCallback callback);
  // The confirmation is sent with the next batch of any class, or by SendConfirmations.
  void AppendConfirmation(uint64_t sequence, AttemptCallback callback);
  void SendConfirmations();

  // The size of the segments opened in the current epoch.
  uint64_t GetEpochSize() const { return epoch_segment_count_ * layout_.segment_size; }
  // Later entries go to segments of the returned epoch.
  uint64_t StartEpoch();
  // Frees the segments of earlier epochs.
  void ReleaseOldEpochs();

 private:
  struct Batch {
    std::vector<JournalEntry> entries;
    std::vector<AttemptCallback> callbacks;
    BatchSize size;
    TrafficClass traffic_class{};
    uint32_t segment = 0;
    int pending_write_count = 0;  // Its own, and the marker's.
  };
  struct Segment {
    std::optional<uint64_t> epoch;  // Empty until it is opened.
    uint32_t pending_write_count = 0;
    bool has_marker = false;
    std::vector<std::shared_ptr<Batch>> unmarked_batches;  // They wait for the marker.
  };
  struct Confirmation {
    uint64_t sequence;
    AttemptCallback callback;
  };

  // The free space that the unwritten batches and `reserved_size` need.
  uint64_t GetRequiredSize(uint64_t reserved_size) const;
  bool IsFree(const Segment& segment) const;
  void AddToBatch(JournalEntry entry, TrafficClass traffic_class, AttemptCallback callback);
  void AddConfirmations(TrafficClass traffic_class);
  void SealBatches();
  void WriteSealedBatches();
  void OpenSegment();
  void WriteBatch(const std::shared_ptr<Batch>& batch);
  void WriteMarker(uint32_t segment_index);
  void ScheduleMarkerHedge(Duration batch_latency);
  void PreallocateNextSegment();
  void HandleAttempt(Batch& batch, const absl::Status& status);
  void FinishSegmentWrite(uint32_t segment_index);
  void CountFreeSegments();
  void ScheduleIdleConfirmation();

  EventLoop& loop_;
  RetryingDisk& disk_;
  const StoreLayout layout_;
  const uint64_t seed_;
  const SequenceTracker& sequences_;
  Task on_space_available_;

  std::array<std::shared_ptr<Batch>, 3> open_batches_;  // By traffic class.
  std::list<std::shared_ptr<Batch>> sealed_batches_;    // Waiting for a free segment.
  uint64_t unwritten_size_ = 0;                         // Of the open and the sealed batches.
  std::vector<Confirmation> confirmations_;
  GroupCommit group_commit_{loop_, [this] { SealBatches(); }};

  std::vector<Segment> segments_;  // Later segments have not been used in this mount.
  uint32_t free_segment_count_;
  uint32_t current_segment_ = 0;
  uint64_t remaining_size_ = 0;  // In the current segment.
  uint64_t epoch_ = 0;
  uint64_t oldest_live_epoch_ = 0;
  uint32_t epoch_segment_count_ = 0;
  uint64_t preallocated_size_ = 0;  // Of the last of `segments_`, if that has not been opened.
  Timer idle_timer_{loop_};
  Timer marker_hedge_timer_{loop_};
};

}  // namespace sidewinder
