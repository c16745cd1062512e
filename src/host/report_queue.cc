#include "host/report_queue.h"

namespace sidewinder {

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
