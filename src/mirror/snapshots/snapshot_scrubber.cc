#include "mirror/snapshots/snapshot_scrubber.h"

#include <cstring>

#include "base/coverage.h"
#include "mirror/snapshots/snapshot_transfer.h"
#include "protocol/messages.h"

namespace sidewinder {
namespace {

constexpr size_t kMaxHashedRangeCount = 4;

uint64_t CountDifferingBlocks(const std::vector<Buffer>& hashes) {
  uint64_t block_count = 0;
  for (size_t position = 0; !hashes.empty() && position < hashes.front().size(); position += kBlockHashSize) {
    block_count += std::ranges::any_of(hashes, [&](const Buffer& other) {
      return std::memcmp(other.data() + position, hashes.front().data() + position, kBlockHashSize) != 0;
    });
  }
  return block_count;
}

}  // namespace

void SnapshotScrubber::StartScrub(ScrubResult result, ResultCallback<ScrubResult> callback) {
  result_ = std::move(result);
  callback_ = std::move(callback);
  base_snapshot_id_ = 0;
  for (const auto& [snapshot_id, description] : inventory_.ListSnapshots()) {
    const Replica& holder = *context_.replicas.Select(inventory_.GetHolderMask(snapshot_id)).front();
    if (!description->is_backfill_base())
      snapshots_.push_back(*FindSnapshotCopy(inventory_.GetList(holder), snapshot_id));
  }
  std::ranges::stable_sort(snapshots_, {}, [](const pb::SnapshotCopy& copy) {
    return std::pair(copy.description().generation(), copy.description().write_sequence());
  });
  snapshots_.empty() ? FinishScrub() : context_.clock.WakeNow();
}

void SnapshotScrubber::FinishScrub() {
  if (IsIdle()) return;
  scope_.Reset();
  holders_.clear();
  result_.snapshots.set_skipped_count(result_.snapshots.skipped_count() +
                                      std::exchange(snapshots_, {}).size());
  std::exchange(callback_, nullptr)(std::move(result_));
}

uint64_t SnapshotScrubber::GetRemainingByteCount() const {
  uint64_t byte_count = 0;
  for (const pb::SnapshotCopy& copy : snapshots_) byte_count += std::max(copy.allocated_bytes(), kBlockSize);
  return byte_count;
}

void SnapshotScrubber::Advance() {
  if (IsIdle()) return;
  if (holders_.empty()) StartSnapshot();
  has_failed_ = has_failed_ || holders_.empty() || !ContinueSnapshot();
  if (has_failed_ || (outstanding_list_count_ == 0 && outstanding_range_count_ == 0)) FinishSnapshot();
}

void SnapshotScrubber::StartSnapshot() {
  for (const Replica* holder :
       context_.replicas.Select(inventory_.GetHolderMask(snapshots_.front().description().snapshot_id())))
    holders_.emplace_back(*holder);
  listed_offset_ = outstanding_list_count_ = outstanding_range_count_ = 0;
  listed_ranges_ = {};
  unhashed_ranges_.clear();
  has_failed_ = false;
}

void SnapshotScrubber::FinishSnapshot() {
  const SnapshotId snapshot_id = snapshots_.front().description().snapshot_id();
  if (!has_failed_) {
    CountRareBranch("snapshot.scrubbed");
    base_snapshot_id_ = snapshot_id;
  } else if (!inventory_.IsDeleted(snapshot_id)) {
    result_.snapshots.set_skipped_count(result_.snapshots.skipped_count() + 1);
  }
  scope_.Reset();
  holders_.clear();
  snapshots_.pop_front();
  snapshots_.empty() ? FinishScrub() : context_.clock.WakeNow();
}

bool SnapshotScrubber::ContinueSnapshot() {
  ReplicaSet::List holders;
  for (const StreamHandle& stream : holders_) holders.push_back(stream.FindReplica(context_.replicas));
  if (std::ranges::count(holders, nullptr) > 0) return false;
  if (outstanding_list_count_ > 0) return true;
  std::ranges::copy(std::exchange(listed_ranges_, {}).GetRuns(), std::back_inserter(unhashed_ranges_));
  while (outstanding_range_count_ < kMaxHashedRangeCount && !unhashed_ranges_.empty()) {
    ByteRange& remainder = unhashed_ranges_.front();
    const ByteRange range{remainder.offset, std::min(remainder.length, kMaxDataLength)};
    remainder = {range.end(), remainder.length - range.length};
    if (remainder.length == 0) unhashed_ranges_.pop_front();
    HashRange(holders, range);
  }
  if (!unhashed_ranges_.empty() || listed_offset_ >= snapshots_.front().description().size_bytes())
    return true;
  for (Replica* holder : holders) ListChanges(*holder);
  listed_offset_ += kChangeListLength;
  return true;
}

void SnapshotScrubber::ListChanges(Replica& holder) {
  pb::GetChangesRequest query;
  query.set_snapshot_id(snapshots_.front().description().snapshot_id());
  if ((inventory_.GetHolderMask(base_snapshot_id_) & holder.mask()) != 0)
    query.set_base_snapshot_id(base_snapshot_id_);
  query.set_offset(listed_offset_);
  ++outstanding_list_count_;
  holder.link.Send({.type = FrameType::kGetChanges}, SerializeMessage(query),
                   scope_.Bind([this](const FrameHeader&, const Frame& reply) {
                     --outstanding_list_count_;
                     context_.clock.WakeNow();
                     const auto changes = ParseChanges(reply);
                     has_failed_ |= !changes.ok();
                     if (!changes.ok()) return;
                     RangeSet ranges = changes->changed_ranges;
                     ranges.Intersect(changes->allocated_ranges);
                     for (const ByteRange run : ranges.GetRuns()) listed_ranges_.Add(run);
                   }));
}

void SnapshotScrubber::HashRange(const ReplicaSet::List& holders, ByteRange range) {
  ++outstanding_range_count_;
  const auto hashed = std::make_shared<HashedRange>(HashedRange{range, holders.size()});
  for (Replica* holder : holders) {
    holder->link.Send(
        MakeSnapshotHeader(FrameType::kHash, snapshots_.front().description().snapshot_id(), range), {},
        scope_.Bind([this, hashed, holder](const FrameHeader&, const Frame& reply) {
          RecordHashReply(*hashed, *holder, reply);
        }));
  }
}

void SnapshotScrubber::RecordHashReply(HashedRange& hashed, const Replica& holder, const Frame& reply) {
  pb::SnapshotScrubResult& result = result_.snapshots;
  const std::vector<ByteRange> damaged_ranges = ParseDamagedRanges(hashed.range, reply);
  for (const ByteRange range : damaged_ranges)
    result.set_damaged_bytes(result.damaged_bytes() + range.length);
  inventory_.RecordDamage(holder, damaged_ranges);
  if (IsSuccessful(reply)) hashed.hashes.push_back(reply.payload);
  has_failed_ |= !IsSuccessful(reply) && damaged_ranges.empty();
  if (!hashed.unreadable_ranges) hashed.unreadable_ranges.emplace(damaged_ranges);
  hashed.unreadable_ranges->Intersect(RangeSet(damaged_ranges));
  if (--hashed.missing_reply_count > 0) return;
  --outstanding_range_count_;
  context_.clock.WakeNow();
  result.set_read_bytes(result.read_bytes() + hashed.range.length);
  result.set_mismatch_bytes(result.mismatch_bytes() + CountDifferingBlocks(hashed.hashes) * kBlockSize);
  for (const ByteRange range : hashed.unreadable_ranges->GetRuns())
    result.set_unreadable_bytes(result.unreadable_bytes() + range.length);
}

}  // namespace sidewinder
