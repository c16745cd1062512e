#include "mirror/io/partial_read.h"

#include "protocol/messages.h"

namespace sidewinder {
namespace {

struct PartialRead {
  ByteRange range;
  ResultCallback<PartialData> callback;
  RangeSet remaining_ranges;
  PartialData result;
};

void ReadNextRun(Replica& replica, std::unique_ptr<PartialRead> read) {
  if (read->remaining_ranges.IsEmpty()) return read->callback(std::move(read->result));
  const ByteRange run = read->remaining_ranges.GetRuns().front();
  replica.link.Send(
      {.type = FrameType::kRead, .flags = kBackgroundFlag, .offset = run.offset, .length = run.length}, {},
      [&replica, run, read = std::move(read)](const FrameHeader&, Frame reply) mutable {
        if (IsSuccessful(reply) && run == read->range)
          return read->callback(PartialData{std::move(reply.payload)});
        PartialData& result = read->result;
        if (result.data.empty()) result.data = Buffer::AllocateZeroed(read->range.length);
        if (IsSuccessful(reply)) {
          std::ranges::copy(reply.payload.span(), result.data.data() + (run.offset - read->range.offset));
          read->remaining_ranges.Remove(run);
        } else {
          const std::vector<ByteRange> damaged_ranges = ParseDamagedRanges(run, reply);
          if (damaged_ranges.empty()) return read->callback(GetReplyStatus(reply));
          for (const ByteRange range : damaged_ranges) result.damaged_ranges.Add(range);
          read->remaining_ranges.Remove(result.damaged_ranges);
        }
        ReadNextRun(replica, std::move(read));
      });
}

}  // namespace

void ReadAroundDamage(Replica& replica, ByteRange range, ResultCallback<PartialData> callback) {
  auto read = std::make_unique<PartialRead>(PartialRead{range, std::move(callback)});
  read->remaining_ranges.Add(range);
  ReadNextRun(replica, std::move(read));
}

}  // namespace sidewinder
