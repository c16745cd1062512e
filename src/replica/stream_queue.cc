#include "replica/stream_queue.h"

#include <algorithm>

#include "base/coverage.h"

namespace sidewinder {
namespace {

// Returns the position after the last write that `request` must follow, or the beginning if there is none.
std::deque<QueuedRequest>::const_iterator FindEarliestPosition(const std::deque<QueuedRequest>& queue,
                                                               const FrameHeader& request) {
  if (!request.ChangesHead()) return queue.begin();
  const auto is_overlapping_write = [&request](const Frame& queued) {
    return queued.header.IsOrderedWith(request);
  };
  return std::find_if(queue.rbegin(), queue.rend(), is_overlapping_write).base();
}

}  // namespace

void StreamQueue::Push(QueuedRequest request) {
  const CreditClass credit_class = GetCreditClass(request.header);
  if (credit_class == CreditClass::kWrite) {
    std::deque<QueuedRequest>& background = GetQueue(CreditClass::kBackground);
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
  const std::deque<QueuedRequest>& guest_writes = GetQueue(CreditClass::kWrite);
  if (request.IsBackground() && FindEarliestPosition(guest_writes, request) != guest_writes.begin()) {
    return nullptr;
  }
  return &request;
}

const QueuedRequest* StreamQueue::FindOldestGuestWrite() const {
  const QueuedRequest* oldest = nullptr;
  for (const CreditClass credit_class : {CreditClass::kWrite, CreditClass::kBackground}) {
    const auto& queue = GetQueue(credit_class);
    const auto write =
        std::ranges::find(queue, false, [](const Frame& entry) { return entry.header.IsBackground(); });
    if (write != queue.end() && (oldest == nullptr || write->arrival.time < oldest->arrival.time))
      oldest = &*write;
  }
  return oldest;
}

QueuedRequest StreamQueue::Pop(CreditClass credit_class) {
  std::deque<QueuedRequest>& queue = GetQueue(credit_class);
  QueuedRequest request = std::move(queue.front());
  queue.pop_front();
  while (credit_class == CreditClass::kBackground && !queue.empty() && !queue.front().header.IsBackground()) {
    GetQueue(CreditClass::kWrite).push_back(std::move(queue.front()));
    queue.pop_front();
  }
  return request;
}

}  // namespace sidewinder
