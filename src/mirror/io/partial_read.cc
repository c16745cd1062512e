#include "mirror/io/partial_read.h"

#include "base/refusal.h"
#include "protocol/messages.h"
#include "store/block_checksums.h"

namespace sidewinder {
namespace {

struct PartialRead {
  ByteRange range;
  FailedWrites failed_writes;
  bool is_background;
  ResultCallback<PartialData> callback;
  RangeSet remaining_ranges;
  PartialData result;
};

// `ranges` are those of the kDamaged `reply`.
void AddLostChecksums(const Frame& reply, const std::vector<ByteRange>& ranges, PartialData& result) {
  pb::RangeList damage;
  if (!ParseMessage(reply.payload, damage)) return;
  auto checksum = damage.lost_checksums().begin();
  for (const ByteRange range : ranges) {
    for (uint64_t offset = range.offset; offset < range.end() && checksum != damage.lost_checksums().end();
         offset += kSectorSize, ++checksum) {
      if (*checksum != kUnknownChecksum) result.lost_checksums[offset] = *checksum;
    }
  }
}

void ReadNextRun(Replica& replica, std::unique_ptr<PartialRead> read) {
  if (read->remaining_ranges.IsEmpty()) return read->callback(std::move(read->result));
  const ByteRange run = read->remaining_ranges.GetRuns().front();
  const uint8_t flags =
      (read->is_background ? kBackgroundFlag : 0) | (read->result.has_failed_writes ? kChecksumFlag : 0);
  replica.link.Send({.type = FrameType::kRead, .flags = flags, .offset = run.offset, .length = run.length},
                    {}, [&replica, run, read = std::move(read)](const FrameHeader&, Frame reply) mutable {
                      PartialData& result = read->result;
                      result.receive_duration += reply.receive_duration;
                      if (IsSuccessful(reply) && run == read->range) {
                        result.data = std::move(reply.payload);
                        return read->callback(std::move(result));
                      }
                      if (read->failed_writes == FailedWrites::kInclude && IsRefusal(GetReplyStatus(reply)) &&
                          !std::exchange(result.has_failed_writes, true))
                        return ReadNextRun(replica, std::move(read));
                      if (result.data.empty()) result.data = Buffer::AllocateZeroed(read->range.length);
                      if (IsSuccessful(reply)) {
                        std::ranges::copy(reply.payload.span(),
                                          result.data.data() + (run.offset - read->range.offset));
                        read->remaining_ranges.Remove(run);
                      } else {
                        const std::vector<ByteRange> damaged_ranges = ParseDamagedRanges(run, reply);
                        if (damaged_ranges.empty()) return read->callback(GetReplyStatus(reply));
                        for (const ByteRange range : damaged_ranges) result.damaged_ranges.Add(range);
                        AddLostChecksums(reply, damaged_ranges, result);
                        result.may_damage_be_temporary |= MayDamageBeTemporary(reply);
                        read->remaining_ranges.Remove(result.damaged_ranges);
                      }
                      ReadNextRun(replica, std::move(read));
                    });
}

}  // namespace

bool PartialData::MatchesLostSector(uint64_t offset, ByteRange candidate_range,
                                    const Buffer& candidate) const {
  const auto checksum = lost_checksums.find(offset);
  if (checksum == lost_checksums.end()) return false;
  const ByteRange block = candidate_range.Intersect({AlignDown(offset, kBlockSize), kBlockSize});
  const auto sectors = candidate.span().subspan(block.offset - candidate_range.offset, block.length);
  return MatchesLostChecksum(checksum->second, ComputeSectorChecksums(sectors),
                             (offset - block.offset) / kSectorSize);
}

void ReadAroundDamage(Replica& replica, ByteRange range, FailedWrites failed_writes,
                      ResultCallback<PartialData> callback, bool is_background) {
  auto read =
      std::make_unique<PartialRead>(PartialRead{range, failed_writes, is_background, std::move(callback)});
  read->remaining_ranges.Add(range);
  ReadNextRun(replica, std::move(read));
}

void FetchAllocation(Replica& replica, ByteRange range, ResultCallback<RangeSet> callback) {
  replica.link.Send({.type = FrameType::kGetAllocation,
                     .flags = kBackgroundFlag,
                     .offset = range.offset,
                     .length = range.length},
                    {}, [callback = std::move(callback)](const FrameHeader&, const Frame& reply) mutable {
                      const auto ranges =
                          IsSuccessful(reply) ? ParseRanges(reply.payload) : GetReplyStatus(reply);
                      if (!ranges.ok()) return callback(ranges.status());
                      callback(RangeSet(*ranges));
                    });
}

}  // namespace sidewinder
