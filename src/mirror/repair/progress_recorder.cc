#include "mirror/repair/progress_recorder.h"

#include "base/coverage.h"
#include "protocol/messages.h"

namespace sidewinder {
namespace {

// Requires two reports of the same tracker. A confirmation is valid even if it reached only one server.
BlockSet FindEqualBlocks(const pb::WriteTracker& source_tracker, const pb::WriteTracker& target_tracker) {
  const uint64_t end_offset = std::max(source_tracker.equal_end_offset(), target_tracker.equal_end_offset());
  if (end_offset == 0 || end_offset > kMaxVolumeSize) return {};
  BlockSet blocks;
  blocks.Add({0, AlignDown(end_offset, kBlockSize)});
  for (const pb::WriteTracker* tracker : {&source_tracker, &target_tracker}) {
    const auto written_ranges = DecodeRanges(tracker->written_ranges());
    if (!written_ranges.ok()) return {};
    blocks.Remove(BlockSet(*written_ranges));
  }
  return blocks;
}

}  // namespace

void ProgressRecorder::Advance() {
  const MonotonicTime next_time = context_.clock.GetTime() + context_.config.resync_checkpoint_interval;
  if (!next_checkpoint_time_) next_checkpoint_time_ = next_time;
  if (context_.divergence.HasUnsettledRanges()) return snapshot_.reset();
  if (outstanding_count_ > 0 || !context_.clock.CheckDeadline(*next_checkpoint_time_)) return;
  Replica* source = FindSource();
  // In either case, a write that was outstanding at the snapshot may have failed on the source.
  if (source == nullptr || (snapshot_ && snapshot_->divergence_count != context_.divergence.change_count()))
    snapshot_.reset();
  if (snapshot_ && !AreSnapshotWritesAnswered()) return;
  const ReplicaSet::List sources = context_.replicas.Select(context_.replicas.GetMask(&Replica::IsReadable));
  if (sources.empty()) return;
  next_checkpoint_time_ = next_time;
  SendCheckpoint(source != nullptr ? *source : *sources.front());
}

Replica* ProgressRecorder::FindSource() const {
  for (Replica* replica : context_.replicas.Select()) {
    if (replica->IsReadable() && replica->link.stream_number() == source_stream_number_) return replica;
  }
  return nullptr;
}

void ProgressRecorder::TakeSnapshot() {
  uint64_t end_offset = context_.GetVolumeRange().end();
  for (const BlockSet* blocks : {&target_.difference.dirty_blocks(), &target_.difference.unverified_blocks(),
                                 &context_.divergence.unreconciled_blocks()}) {
    if (const std::optional<ByteRange> first_block = blocks->FindRun(0, kBlockSize))
      end_offset = std::min(end_offset, first_block->offset);
  }
  // After a missed write at a low offset, the confirmed tracker covers more.
  if (end_offset < confirmed_offset_) return;
  snapshot_ = {end_offset, context_.clock.GetTime(), context_.writes.last_sequence(),
               context_.divergence.change_count()};
}

bool ProgressRecorder::AreSnapshotWritesAnswered() const {
  // Guest writes complete without the target. A write that fails there ends its stream, and this recorder.
  const Duration oldest_age = std::max(target_.link.GetOldestRequestAge(CreditClass::kWrite),
                                       target_.link.GetOldestRequestAge(CreditClass::kBackground));
  return write_path_.GetCompletedSequence() >= snapshot_->last_write_sequence &&
         oldest_age < context_.clock.GetTime() - snapshot_->time;
}

void ProgressRecorder::SendCheckpoint(Replica& source) {
  pb::StoreRecordRequest request;
  pb::ResyncCheckpoint& checkpoint = *request.mutable_resync_checkpoint();
  if (const std::optional<Snapshot> snapshot = std::exchange(snapshot_, std::nullopt)) {
    CountRareBranch("mirror.resync_progress_recorded");
    confirmed_offset_ = snapshot->equal_end_offset;
    checkpoint.set_previous_id(tracker_id_);
    checkpoint.set_equal_end_offset(confirmed_offset_);
  }
  tracker_id_ = context_.environment.loop.GenerateRandom();
  source_stream_number_ = source.link.stream_number();
  checkpoint.set_target_replica_id(target_.id());
  checkpoint.set_next_id(tracker_id_);
  started_count_ = 0;
  outstanding_count_ = 2;
  for (Replica* replica : {&source, &target_}) {
    replica->link.StoreRecord(request, scope_.Bind([this](const FrameHeader&, const Frame& reply) {
      --outstanding_count_;
      if (IsSuccessful(reply) && ++started_count_ == 2) TakeSnapshot();
    }));
  }
}

BlockSet FindResyncedBlocks(const OpenState& target, std::span<const pb::WriteTracker> source_trackers) {
  BlockSet blocks;
  for (const pb::WriteTracker& target_tracker : target.reply().write_trackers()) {
    if (target_tracker.target_replica_id() != target.replica_id()) continue;
    for (const pb::WriteTracker& source_tracker : source_trackers) {
      if (source_tracker.id() == target_tracker.id())
        blocks.Add(FindEqualBlocks(source_tracker, target_tracker));
    }
  }
  return blocks;
}

}  // namespace sidewinder
