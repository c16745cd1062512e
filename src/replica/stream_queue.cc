#include "replica/stream_queue.h"

#include <algorithm>

#include "base/coverage.h"

namespace sidewinder {
namespace {

bool MustFollow(const FrameHeader& request, const FrameHeader& earlier) {
  return request.ChangesHead() && earlier.IsOrderedWith(request);
}

bool HasPredecessor(const std::deque<QueuedRequest>& queue, const FrameHeader& request) {
  return request.ChangesHead() &&
         std::ranges::any_of(queue, [&](const Frame& queued) { return MustFollow(request, queued.header); });
}

}  // namespace

void StreamQueue::Push(QueuedRequest request) {
  const CreditClass credit_class = GetCreditClass(request.header);
  std::deque<QueuedRequest>& background = GetQueue(CreditClass::kBackground);
  if (credit_class != CreditClass::kWrite || !HasPredecessor(background, request.header))
    return GetQueue(credit_class).push_back(std::move(request));
  CountRareBranch("replica.guest_write_behind_background_write");
  // It moves towards the front, together with the requests that it must follow.
  std::deque<QueuedRequest> urgent_requests;
  urgent_requests.push_back(std::move(request));
  for (size_t index = background.size(); index-- > urgent_count_;) {
    const auto must_follow = [&](const Frame& later) {
      return MustFollow(later.header, background[index].header);
    };
    if (std::ranges::none_of(urgent_requests, must_follow)) continue;
    urgent_requests.push_front(std::move(background[index]));
    background.erase(background.begin() + index);
  }
  background.insert(background.begin() + urgent_count_, std::move_iterator(urgent_requests.begin()),
                    std::move_iterator(urgent_requests.end()));
  urgent_count_ += urgent_requests.size();
}

const FrameHeader* StreamQueue::Peek(CreditClass credit_class) const {
  if (GetQueue(credit_class).empty()) return nullptr;
  const FrameHeader& request = GetQueue(credit_class).front().header;
  return request.IsBackground() && HasPredecessor(GetQueue(CreditClass::kWrite), request) ? nullptr
                                                                                          : &request;
}

void StreamQueue::PostponeBlockedBackgroundRequest() {
  std::deque<QueuedRequest>& queue = GetQueue(CreditClass::kBackground);
  const auto must_follow = [&](const Frame& later) { return MustFollow(later.header, queue.front().header); };
  if (queue.size() < 2 || urgent_count_ > 0 || Peek(CreditClass::kBackground) != nullptr ||
      std::any_of(queue.begin() + 1, queue.end(), must_follow))
    return;
  queue.push_back(std::move(queue.front()));
  queue.pop_front();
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
  if (credit_class != CreditClass::kBackground || urgent_count_ == 0) return request;
  for (--urgent_count_; urgent_count_ > 0 && !queue.front().header.IsBackground(); --urgent_count_) {
    GetQueue(CreditClass::kWrite).push_back(std::move(queue.front()));
    queue.pop_front();
  }
  return request;
}

}  // namespace sidewinder
