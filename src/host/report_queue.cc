#include "host/report_queue.h"

namespace sidewinder {

void ReportQueue::RequestHeartbeat() {
  const std::lock_guard lock(mutex_);
  is_requested_ = true;
  requested_.notify_one();
}

void ReportQueue::AddEvent(pb::Event event) {
  {
    const std::lock_guard lock(mutex_);
    if (events_.size() < kMaxEventCount) {
      events_.push_back(std::move(event));
    } else {
      ++dropped_event_count_;
    }
  }
  RequestHeartbeat();
}

void ReportQueue::WaitForRequest(Duration timeout, const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  requested_.wait_for(lock, stop_token, timeout, [this] { return is_requested_; });
  is_requested_ = false;
}

std::vector<pb::Event> ReportQueue::PeekEvents(size_t max_count) const {
  const std::lock_guard lock(mutex_);
  return {events_.begin(), events_.begin() + std::min(max_count, events_.size())};
}

void ReportQueue::RemoveEvents(size_t count) {
  const std::lock_guard lock(mutex_);
  events_.erase(events_.begin(), events_.begin() + count);
}

uint64_t ReportQueue::GetDroppedEventCount() const {
  const std::lock_guard lock(mutex_);
  return dropped_event_count_;
}

}  // namespace sidewinder
