#include "mirror/repair/comparison.h"

#include <cstring>

#include "base/coverage.h"
#include "protocol/messages.h"

namespace sidewinder {
namespace {

constexpr int kMaxOutstandingRanges = 8;
// Bounds the size of one allocation reply, and how long it occupies the server's and the host's thread.
constexpr uint64_t kAllocationWindowSize = 4 * kGiB;

BlockSet ExtractBlocksOutside(BlockSet& blocks, const BlockSet& kept_blocks) {
  BlockSet extracted_blocks = blocks.Clone();
  extracted_blocks.Remove(kept_blocks);
  blocks.Intersect(kept_blocks);
  return extracted_blocks;
}

// True if both have stored the same checksum for each sector of `block` that `first` cannot read.
bool HaveEqualLostChecksums(const PartialData& first, const PartialData& second, ByteRange block) {
  for (uint64_t offset = block.offset; offset < block.end(); offset += kSectorSize) {
    if (!first.damaged_ranges.Overlaps({offset, kSectorSize})) continue;
    if (!first.lost_checksums.contains(offset) || !second.lost_checksums.contains(offset) ||
        first.lost_checksums.at(offset) != second.lost_checksums.at(offset))
      return false;
  }
  return true;
}

}  // namespace

Comparison::Comparison(MirrorContext& context, WritePath& write_path, ReplicaMask replica_mask,
                       BlockSet blocks, UnallocatedCallback handle_unallocated,
                       OutcomeCallback handle_outcome)
    : context_(context),
      write_path_(write_path),
      replica_mask_(replica_mask),
      divergence_count_(context.divergence.change_count()),
      last_stream_number_(context.last_stream_number()),
      hash_seed_(context.environment.loop.GenerateRandom()),
      remaining_blocks_(std::move(blocks)),
      handle_unallocated_(std::move(handle_unallocated)),
      handle_outcome_(std::move(handle_outcome)),
      allocated_everywhere_(remaining_blocks_.Clone()),
      missing_allocation_count_(std::popcount(replica_mask)) {
  for (Replica* replica : context_.replicas.Select(replica_mask_))
    RequestAllocation(*replica, FindNextWindow(0).value_or(0), BlockSet());
}

bool Comparison::IsInterrupted() const {
  const ReplicaMask unchanged_mask = context_.replicas.GetMask([&](const Replica& replica) {
    return replica.link.IsOpen() && replica.link.stream_number() <= last_stream_number_;
  });
  return has_allocation_error_ || context_.divergence.change_count() != divergence_count_ ||
         (replica_mask_ & ~unchanged_mask) != 0;
}

std::optional<uint64_t> Comparison::FindNextWindow(uint64_t offset) const {
  const std::optional<ByteRange> block = remaining_blocks_.FindRun(offset, kBlockSize);
  if (!block) return std::nullopt;
  return AlignDown(block->offset, kAllocationWindowSize);
}

void Comparison::RequestAllocation(Replica& replica, uint64_t window_offset, BlockSet allocated_blocks) {
  replica.link.Send({.type = FrameType::kGetAllocation,
                     .flags = kBackgroundFlag,
                     .offset = window_offset,
                     .length = kAllocationWindowSize},
                    {},
                    scope_.Bind([this, &replica, blocks = std::move(allocated_blocks)](
                                    const FrameHeader& request, const Frame& reply) mutable {
                      HandleAllocationReply(replica, request.range(), reply, std::move(blocks));
                    }));
}

void Comparison::HandleAllocationReply(Replica& replica, ByteRange window, const Frame& reply,
                                       BlockSet allocated_blocks) {
  const auto ranges = ParseRanges(reply.payload);
  if (!IsSuccessful(reply) || !ranges.ok()) {
    has_allocation_error_ = true;
    return;
  }
  for (const ByteRange range : *ranges) allocated_blocks.Add(range);
  if (skips_inherited_blocks_) RecordOrigin(reply);
  if (const std::optional<uint64_t> next_offset = FindNextWindow(window.end())) {
    return RequestAllocation(replica, *next_offset, std::move(allocated_blocks));
  }
  allocated_anywhere_.Add(allocated_blocks);
  allocated_everywhere_.Intersect(allocated_blocks);
  allocations_[replica.slot_index] = std::move(allocated_blocks);
  if (--missing_allocation_count_ > 0 || IsInterrupted()) return;
  if (skips_inherited_blocks_) {
    CountRareBranch("mirror.inherited_blocks_skipped");
    allocated_anywhere_.Intersect(changed_anywhere_);
  }
  handle_unallocated_(ExtractBlocksOutside(remaining_blocks_, allocated_anywhere_));
}

void Comparison::RecordOrigin(const Frame& reply) {
  pb::RangeList list;
  const SnapshotId snapshot_id = ParseMessage(reply.payload, list) ? list.origin_snapshot_id() : 0;
  list.mutable_runs()->Swap(list.mutable_changed_runs());
  const auto ranges = DecodeRanges(list);
  if (origin_snapshot_id_ == 0) origin_snapshot_id_ = snapshot_id;
  skips_inherited_blocks_ = snapshot_id != 0 && snapshot_id == origin_snapshot_id_ && ranges.ok();
  if (!skips_inherited_blocks_) return;
  for (const ByteRange range : *ranges) changed_anywhere_.Add(range);
}

BlockSet Comparison::ExtractPartlyAllocatedBlocks() {
  return ExtractBlocksOutside(remaining_blocks_, allocated_everywhere_);
}

void Comparison::StartHashing() {
  while (outstanding_count_ < kMaxOutstandingRanges && !is_paused_ && !IsInterrupted()) {
    const std::optional<ByteRange> range = remaining_blocks_.FindRun(0, kMaxDataLength);
    if (!range) return;
    remaining_blocks_.Remove(*range);
    ++outstanding_count_;
    auto request =
        std::make_shared<HashRequest>(HashRequest{*range, write_path_.StartCapture(*range, replica_mask_)});
    for (Replica* replica : context_.replicas.Select(replica_mask_)) {
      replica->link.Send({.type = FrameType::kHash,
                          .flags = kBackgroundFlag,
                          .offset = range->offset,
                          .length = range->length,
                          .sequence = hash_seed_},
                         {}, scope_.Bind([this, request](const FrameHeader&, Frame reply) {
                           request->has_damage |= reply.header.status == FrameStatus::kDamaged;
                           HandleResult(request, {IsSuccessful(reply) ? std::move(reply.payload) : Buffer()});
                         }));
    }
  }
}

void Comparison::RequestData(const std::shared_ptr<HashRequest>& request) {
  request->compares_data = true;
  request->results.clear();
  for (Replica* replica : context_.replicas.Select(replica_mask_)) {
    ReadAroundDamage(*replica, request->range, FailedWrites::kReject,
                     scope_.Bind([this, request, mask = replica->mask()](absl::StatusOr<PartialData> result) {
                       if (result.ok() && result->may_damage_be_temporary) request->read_error_mask |= mask;
                       HandleResult(request, std::move(result).value_or(PartialData()));
                     }));
  }
}

void Comparison::HandleResult(const std::shared_ptr<HashRequest>& request, PartialData result) {
  request->results.push_back(std::move(result));
  if (std::ssize(request->results) < std::popcount(replica_mask_) || IsInterrupted()) return;
  if (!request->compares_data && (request->has_damage || HasPartlyRacedBlock(*request)))
    return RequestData(request);
  --outstanding_count_;
  context_.counters.compared_bytes += request->range.length;
  ReportOutcomes(*request);
  StartHashing();
  if (IsFinished()) context_.clock.WakeNow();
}

Comparison::Outcome Comparison::GetOutcome(const HashRequest& request, ByteRange block) const {
  const size_t size = request.compares_data ? kBlockSize : kBlockHashSize;
  const size_t position = (block.offset - request.range.offset) / kBlockSize * size;
  const PartialData& first = request.results.front();
  bool is_equal = true;
  bool has_equal_checksums = true;
  for (const PartialData& result : request.results) {
    if (result.data.empty() || result.damaged_ranges.GetRuns(block) != first.damaged_ranges.GetRuns(block))
      return Outcome::kUnreadable;
    is_equal &= std::memcmp(result.data.data() + position, first.data.data() + position, size) == 0;
    has_equal_checksums &= HaveEqualLostChecksums(first, result, block);
  }
  if (first.damaged_ranges.Overlaps(block) && is_equal &&
      ((std::popcount(request.read_error_mask) > 1 && !has_equal_checksums) ||
       (request.read_error_mask & ~context_.replicas.GetInSyncMask()) != 0))
    return Outcome::kUnverifiable;
  if (is_equal) return Outcome::kEqual;
  if (request.capture->has_failed_write()) return Outcome::kUnreadable;
  if (!request.compares_data)
    return request.capture->HasWriteIn(block) ? Outcome::kRaced : Outcome::kDifferent;
  for (uint64_t offset = 0; offset < kBlockSize; offset += kSectorSize) {
    if (request.capture->HasWriteIn({block.offset + offset, kSectorSize})) continue;
    for (const PartialData& result : request.results) {
      if (std::memcmp(result.data.data() + position + offset, first.data.data() + position + offset,
                      kSectorSize) != 0)
        return Outcome::kDifferent;
    }
  }
  return Outcome::kRaced;
}

bool Comparison::HasPartlyRacedBlock(const HashRequest& request) const {
  if (!request.capture->HasWriteIn(request.range)) return false;
  for (uint64_t offset = request.range.offset; offset < request.range.end(); offset += kSectorSize) {
    if (!request.capture->HasWriteIn({offset, kSectorSize}) &&
        GetOutcome(request, {AlignDown(offset, kBlockSize), kBlockSize}) == Outcome::kRaced)
      return true;
  }
  return false;
}

void Comparison::ReportOutcomes(const HashRequest& request) {
  const auto get_outcome = [&](uint64_t offset) { return GetOutcome(request, {offset, kBlockSize}); };
  for (ByteRange run{request.range.offset, 0}; run.end() < request.range.end();) {
    run = {run.end(), kBlockSize};
    const Outcome outcome = get_outcome(run.offset);
    while (run.end() < request.range.end() && get_outcome(run.end()) == outcome) run.length += kBlockSize;
    handle_outcome_(run, outcome);
  }
}

}  // namespace sidewinder
