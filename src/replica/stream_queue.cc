#include "replica/stream_queue.h"

#include <algorithm>

#include "base/coverage.h"

namespace sidewinder {
namespace {

// Returns the position after the last write that `request` must follow, or the beginning if there is none.
std::deque<Frame>::const_iterator FindEarliestPosition(const std::deque<Frame>& queue,
                                                       const FrameHeader& request) {
  if (!request.IsWrite()) return queue.begin();
  const auto is_overlapping_write = [&request](const Frame& queued) {
    return queued.header.IsWrite() && queued.header.range().Overlaps(request.range());
  };
  return std::find_if(queue.rbegin(), queue.rend(), is_overlapping_write).base();
}

}  // namespace

void StreamQueue::Push(Frame request) {
  const CreditClass credit_class = GetCreditClass(request.header);
  if (credit_class == CreditClass::kWrite) {
    std::deque<Frame>& background = GetQueue(CreditClass::kBackground);
    const auto position = FindEarliestPosition(background, request.header);
    if (position != background.begin()) {
      CountRareBranch("replica.guest_write_behind_background_write");
      background.insert(position, std::move(request));
      return;
    }
  }
  GetQueue(credit_class).push_back(std::move(request));
}

const FrameHeader* StreamQueue::Peek(CreditClass credit_class) const {
  if (GetQueue(credit_class).empty()) return nullptr;
  const FrameHeader& request = GetQueue(credit_class).front().header;
  const std::deque<Frame>& guest_writes = GetQueue(CreditClass::kWrite);
  if (request.IsBackground() && FindEarliestPosition(guest_writes, request) != guest_writes.begin()) {
    return nullptr;
  }
  return &request;
}

Frame StreamQueue::Pop(CreditClass credit_class) {
  std::deque<Frame>& queue = GetQueue(credit_class);
  Frame request = std::move(queue.front());
  queue.pop_front();
  while (credit_class == CreditClass::kBackground && !queue.empty() && !queue.front().header.IsBackground()) {
    GetQueue(CreditClass::kWrite).push_back(std::move(queue.front()));
    queue.pop_front();
  }
  return request;
}

}  // namespace sidewinder
