#include "store/mutation_queue.h"

#include "base/check.h"
#include "fmt/core.h"

namespace sidewinder {

JournalEntry MakePayloadEntry(JournalRecord record, const std::string& payload) {
  Buffer block = Buffer::AllocateZeroed(kBlockSize);
  std::ranges::copy(payload, block.data());
  record.range = {0, payload.size()};
  SectorChecksums checksums = ComputeSectorChecksums(block.span());
  return {record, std::move(block), std::move(checksums)};
}

std::vector<ByteRange> AddUnappliedRanges(std::vector<ByteRange> ranges, const std::list<Mutation>& mutations,
                                          ReplicaNumber replica_number, ByteRange range,
                                          bool includes_discards) {
  for (const Mutation& mutation : mutations) {
    const JournalRecord& record = mutation.entries.front().record;
    if (record.replica_number == replica_number && mutation.range.Overlaps(range) &&
        (includes_discards ? record.ChangesData() : mutation.IsWrite()))
      ranges.push_back(mutation.range.Intersect(range));
  }
  std::ranges::sort(ranges, {}, &ByteRange::offset);
  std::vector<ByteRange> merged_ranges;
  for (const ByteRange part : ranges) AppendRange(merged_ranges, part);
  return merged_ranges;
}

void CheckRequestRange(ByteRange range, uint64_t max_length) {
  SW_CHECK(range.length > 0 && range.length <= max_length);
  SW_CHECK(range.IsAligned(kSectorSize) && range.FitsIn(kMaxVolumeSize));
}

absl::Status MakeReplicaNotFoundError(ReplicaId replica_id) {
  return absl::NotFoundError(fmt::format("replica_id={:016x} is not on this disk", replica_id));
}

}  // namespace sidewinder
