#include "mirror/progress_recorder.h"

#include "base/coverage.h"
#include "protocol/messages.h"

namespace sidewinder {

void ProgressRecorder::Advance() {
  const MonotonicTime current_time = context_.clock.GetTime();
  if (candidate_) {
    // A write that fails on the target ends its stream, so every answered one is durable.
    const Duration oldest_age = std::max(target_.link.GetOldestRequestAge(CreditClass::kWrite),
                                         target_.link.GetOldestRequestAge(CreditClass::kBackground));
    if (oldest_age >= current_time - candidate_->time) return;
    SendCandidate(*std::exchange(candidate_, std::nullopt));
  }
  if (!next_candidate_time_) next_candidate_time_ = current_time + context_.config.resync_progress_interval;
  if (outstanding_count_ > 0 || !context_.clock.CheckDeadline(*next_candidate_time_)) return;
  next_candidate_time_ = current_time + context_.config.resync_progress_interval;
  CreateCandidate();
}

void ProgressRecorder::CreateCandidate() {
  uint64_t end_offset = context_.GetVolumeRange().end();
  for (const BlockSet* blocks :
       {&target_.dirty_blocks, &target_.unverified_blocks, &context_.unreconciled_blocks}) {
    if (const std::optional<ByteRange> first_block = blocks->FindRun(0, kBlockSize))
      end_offset = std::min(end_offset, first_block->offset);
  }
  const ReplicaSet::List sources = context_.replicas.Select(context_.replicas.GetMask(&Replica::IsReadable));
  if (end_offset <= recorded_offset_ || sources.empty()) return;
  pb::ResyncProgress progress;
  progress.set_id(context_.environment.loop.GenerateRandom());
  progress.set_source_replica_id(sources.front()->id());
  progress.set_target_replica_id(target_.id());
  progress.set_end_offset(end_offset);
  progress.set_sequence(write_path_.GetCompletedSequence());
  candidate_ = {std::move(progress), context_.clock.GetTime(), sources.front()->link.stream_number()};
}

void ProgressRecorder::SendCandidate(const Candidate& candidate) {
  Replica* source = context_.replicas.Find(candidate.progress.source_replica_id());
  // A server that has restarted since no longer knows which regions have a higher sequence.
  if (source == nullptr || !source->IsReadable() ||
      source->link.stream_number() != candidate.source_stream_number)
    return;
  CountRareBranch("mirror.resync_progress_recorded");
  recorded_offset_ = candidate.progress.end_offset();
  pb::StoreRecordRequest request;
  *request.mutable_resync_progress() = candidate.progress;
  for (Replica* replica : {source, &target_}) {
    ++outstanding_count_;
    replica->link.StoreRecord(
        request, scope_.Bind([this](const FrameHeader&, const Frame&) { --outstanding_count_; }));
  }
}

BlockSet FindResyncedBlocks(const pb::ResyncProgressReport& source_report,
                            const pb::ResyncProgressReport& target_report) {
  BlockSet blocks;
  if (source_report.progress().id() != target_report.progress().id()) return blocks;
  blocks.Add({0, std::min(source_report.progress().end_offset(), kMaxVolumeSize)});
  for (const pb::ResyncProgressReport* report : {&source_report, &target_report}) {
    const auto written_ranges = DecodeRanges(report->written_ranges());
    if (!written_ranges.ok()) return {};
    blocks.Remove(BlockSet(*written_ranges));
  }
  return blocks;
}

}  // namespace sidewinder
