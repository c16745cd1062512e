#include "store/journal.h"

#include <algorithm>

#include "base/coverage.h"

namespace sidewinder {
namespace {

constexpr uint64_t kMaxBatchSize = 2 * kBlockSize + kMinExtentSize;
// One segment for confirmations, and one for the unused end of the segment that a new epoch closes.
constexpr uint64_t kReservedSegmentCount = 2;
constexpr size_t kInitialEntryCapacity = 16;
constexpr Duration kIdleConfirmationDelay = 50ms;
// A batch with this much payload gains too little from more entries to wait for them.
constexpr uint64_t kMaxDelayedPayloadSize = 64 * kKiB;
constexpr Duration kMinMarkerHedgeDelay = 2ms;
constexpr uint64_t kPreallocationStepSize = 256 * kKiB;

}  // namespace

Journal::Journal(EventLoop& loop, RetryingDisk& disk, const StoreLayout& layout, uint64_t seed,
                 const SequenceTracker& sequences, Task on_space_available)
    : loop_(loop),
      disk_(disk),
      layout_(layout),
      seed_(seed),
      sequences_(sequences),
      on_space_available_(std::move(on_space_available)),
      free_segment_count_(layout.segment_count) {}

// Sizes count double, since a batch that does not fit leaves the end of a segment unused.
uint64_t Journal::GetRequiredSize(uint64_t reserved_size) const {
  return 2 * (unwritten_size_ + reserved_size) + kReservedSegmentCount * layout_.segment_size;
}

// The rest of the current segment makes the result fall evenly, but a new epoch drops it.
uint64_t Journal::GetFreeDataSize() const {
  const uint64_t free_size = free_segment_count_ * layout_.segment_size + remaining_size_;
  const uint64_t required_size = GetRequiredSize(kMiB + layout_.GetJournalSize() / 16) + layout_.segment_size;
  return free_size - std::min(free_size, required_size);
}

bool Journal::HasSpaceForMetadata() const {
  return free_segment_count_ * layout_.segment_size > GetRequiredSize(0);
}

void Journal::AppendEntry(JournalEntry entry, TrafficClass traffic_class, AttemptCallback callback) {
  AddConfirmations(traffic_class);
  AddToBatch(std::move(entry), traffic_class, std::move(callback));
}

void Journal::AppendConfirmation(uint64_t sequence, AttemptCallback callback) {
  confirmations_.push_back({sequence, std::move(callback)});
  ScheduleIdleConfirmation();
}

void Journal::SendConfirmations() { AddConfirmations(TrafficClass::kMetadata); }

void Journal::AddConfirmations(TrafficClass traffic_class) {
  for (auto& [sequence, callback] : confirmations_) {
    AddToBatch({{.type = RecordType::kConfirm, .sequence = sequence}, {}}, traffic_class,
               std::move(callback));
  }
  confirmations_.clear();
}

void Journal::AddToBatch(JournalEntry entry, TrafficClass traffic_class, AttemptCallback callback) {
  std::shared_ptr<Batch>& batch = open_batches_[static_cast<size_t>(traffic_class)];
  if (batch) {
    BatchSize new_size = batch->size;
    new_size.AddRecord(entry.record);
    if (batch->entries.size() == kMaxRecordsPerBatch || new_size.GetTotalSize() > kMaxBatchSize)
      sealed_batches_.push_back(std::exchange(batch, nullptr));
  }
  if (batch) {
    unwritten_size_ -= batch->size.GetTotalSize();
  } else {
    batch = std::make_shared<Batch>();
    batch->traffic_class = traffic_class;
    batch->entries.reserve(kInitialEntryCapacity);
    batch->callbacks.reserve(kInitialEntryCapacity);
  }
  batch->size.AddRecord(entry.record);
  unwritten_size_ += batch->size.GetTotalSize();
  batch->entries.push_back(std::move(entry));
  batch->callbacks.push_back(std::move(callback));
  const bool is_large = batch->size.GetTotalSize() - batch->size.GetPayloadOffset() >= kMaxDelayedPayloadSize;
  is_large || traffic_class == TrafficClass::kMetadata ? group_commit_.ScheduleImmediateCommit()
                                                       : group_commit_.ScheduleCommit();
}

void Journal::SealBatches() {
  for (std::shared_ptr<Batch>& batch : open_batches_) {
    if (!batch) continue;
    const bool goes_first = batch->traffic_class == TrafficClass::kMetadata;
    sealed_batches_.insert(goes_first ? sealed_batches_.begin() : sealed_batches_.end(), std::move(batch));
  }
  WriteSealedBatches();
}

void Journal::WriteSealedBatches() {
  for (; !sealed_batches_.empty(); sealed_batches_.pop_front()) {
    if (sealed_batches_.front()->size.GetTotalSize() > remaining_size_) {
      if (free_segment_count_ == 0) return;
      OpenSegment();
    }
    WriteBatch(sealed_batches_.front());
  }
  on_space_available_();
}

bool Journal::IsFree(const Segment& segment) const {
  return (!segment.epoch || *segment.epoch < oldest_live_epoch_) && segment.pending_write_count == 0;
}

void Journal::OpenSegment() {
  const auto segment =
      std::ranges::find_if(segments_, [this](const Segment& other) { return IsFree(other); });
  current_segment_ = segment - segments_.begin();
  if (segment == segments_.end()) segments_.emplace_back();
  segments_[current_segment_] = {.epoch = epoch_};
  remaining_size_ = layout_.segment_size;
  --free_segment_count_;
  ++epoch_segment_count_;
}

void Journal::WriteBatch(const std::shared_ptr<Batch>& batch) {
  const uint64_t offset = layout_.GetSegmentOffset(current_segment_ + 1) - remaining_size_;
  remaining_size_ -= batch->size.GetTotalSize();
  unwritten_size_ -= batch->size.GetTotalSize();
  batch->segment = current_segment_;
  Segment& segment = segments_[current_segment_];
  ++segment.pending_write_count;
  batch->pending_write_count = segment.has_marker ? 1 : 2;
  if (!segment.has_marker) segment.unmarked_batches.push_back(batch);
  group_commit_.RecordWriteStart();
  disk_.Write(offset, EncodeBatch(batch->entries, epoch_, sequences_.GetCompletedSequence(), seed_ + offset),
              Durability::kDurable, batch->traffic_class,
              [this, batch, start_time = loop_.GetTime()](const absl::Status& status) {
                if (!status.ok()) return HandleAttempt(*batch, status);
                group_commit_.RecordWriteEnd();
                const Duration latency = loop_.GetTime() - start_time;
                if (batch->traffic_class != TrafficClass::kMetadata) group_commit_.RecordLatency(latency);
                if (!segments_[batch->segment].has_marker) ScheduleMarkerHedge(latency);
                HandleAttempt(*batch, status);
                FinishSegmentWrite(batch->segment);
              });
  if (offset == layout_.GetSegmentOffset(current_segment_)) WriteMarker(current_segment_);
  if (disk_.IsInFileSystem()) PreallocateNextSegment();
}

void Journal::WriteMarker(uint32_t segment_index) {
  ++segments_[segment_index].pending_write_count;
  const uint64_t offset = layout_.GetMarkerOffset(segment_index);
  disk_.Write(offset, {EncodeMarker(*segments_[segment_index].epoch, seed_ + offset)}, Durability::kDurable,
              TrafficClass::kMetadata, [this, segment_index](const absl::Status& status) {
                Segment& segment = segments_[segment_index];
                segment.has_marker |= status.ok();
                const std::vector<std::shared_ptr<Batch>> batches = segment.unmarked_batches;
                if (status.ok()) segment.unmarked_batches.clear();
                for (const std::shared_ptr<Batch>& batch : batches) HandleAttempt(*batch, status);
                if (status.ok()) FinishSegmentWrite(segment_index);
              });
}

// One marker write that hangs must not hold up a whole segment of requests. So the marker is written again
// once a written batch has waited for it as long as its own write took.
void Journal::ScheduleMarkerHedge(Duration batch_latency) {
  if (marker_hedge_timer_.IsPending()) return;
  marker_hedge_timer_.Start(std::max(batch_latency, kMinMarkerHedgeDelay), [this] {
    const auto is_written = [](const std::shared_ptr<Batch>& batch) {
      return batch->pending_write_count == 1;
    };
    for (uint32_t index = 0; index < segments_.size(); ++index) {
      if (std::ranges::none_of(segments_[index].unmarked_batches, is_written)) continue;
      CountRareBranch("store.marker_hedged");
      WriteMarker(index);
    }
  });
}

// A durable write into a hole of a file also writes the file system's metadata, which halves its rate. So
// while the middle half of the current segment fills, the next one gets zeroes, if it is new in this mount.
void Journal::PreallocateNextSegment() {
  const uint64_t used_size = layout_.segment_size - remaining_size_;
  if (used_size < layout_.segment_size / 4) return;
  if (segments_.back().epoch) {
    const bool is_new_segment_next = free_segment_count_ == layout_.segment_count - segments_.size();
    if (!is_new_segment_next || free_segment_count_ <= layout_.segment_count / 2) return;
    segments_.emplace_back();
    preallocated_size_ = 0;
  }
  const uint32_t segment_index = segments_.size() - 1;
  const uint64_t target_size = std::min(layout_.segment_size, 2 * used_size - layout_.segment_size / 2);
  // A queue makes batches large and few, so that holes cost less than writing each byte twice.
  if (group_commit_.HasLongQueue())
    preallocated_size_ = std::max(preallocated_size_, AlignUp(target_size, kPreallocationStepSize));
  for (; preallocated_size_ < target_size; preallocated_size_ += kPreallocationStepSize) {
    if (segments_[segment_index].pending_write_count++ == 0) --free_segment_count_;
    // An error only leaves the hole, so it is not retried.
    auto write_zeroes = [offset = layout_.GetSegmentOffset(segment_index) + preallocated_size_](
                            Disk& disk, StatusCallback done) {
      disk.Write(offset, {Buffer::AllocateZeroed(kPreallocationStepSize)}, Durability::kDurable,
                 TrafficClass::kMetadata,
                 [done = std::move(done)](const absl::Status&) mutable { done(absl::OkStatus()); });
    };
    disk_.Run(write_zeroes, RunOnSuccess([this, segment_index] { FinishSegmentWrite(segment_index); }));
  }
}

void Journal::HandleAttempt(Batch& batch, const absl::Status& status) {
  if (status.ok() && --batch.pending_write_count > 0) return;
  for (AttemptCallback& callback : batch.callbacks) callback(status);
}

void Journal::FinishSegmentWrite(uint32_t segment_index) {
  Segment& segment = segments_[segment_index];
  --segment.pending_write_count;
  if (!IsFree(segment)) return;
  if (segment.epoch) CountRareBranch("store.batch_outlived_checkpoint");
  CountFreeSegments();
}

void Journal::ScheduleIdleConfirmation() {
  if (idle_timer_.IsPending()) return;
  idle_timer_.Start(kIdleConfirmationDelay, [this, last_sequence = sequences_.GetLastSequence()] {
    if (sequences_.GetLastSequence() != last_sequence) return ScheduleIdleConfirmation();
    SendConfirmations();
  });
}

uint64_t Journal::StartEpoch() {
  remaining_size_ = 0;
  epoch_segment_count_ = 0;
  return ++epoch_;
}

void Journal::ReleaseOldEpochs() {
  oldest_live_epoch_ = epoch_;
  CountFreeSegments();
}

void Journal::CountFreeSegments() {
  free_segment_count_ =
      layout_.segment_count -
      std::ranges::count_if(segments_, [this](const Segment& other) { return !IsFree(other); });
  WriteSealedBatches();
}

}  // namespace sidewinder
