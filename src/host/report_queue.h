#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <stop_token>
#include <vector>

#include "base/time.h"
#include "proto/event.pb.h"

namespace sidewinder {

// Carries status changes and events from the data threads to the heartbeat thread. Thread-safe.
class ReportQueue {
 public:
  static constexpr size_t kMaxEventCount = 4096;

  void RequestHeartbeat();
  // Also requests a heartbeat. Drops `event` if the queue is full.
  void AddEvent(pb::Event event);

  // Returns when a heartbeat has been requested since the last return, after `timeout`, or on a stop request.
  void WaitForRequest(Duration timeout, const std::stop_token& stop_token);

  // Returns the oldest events, which stay queued until RemoveEvents.
  std::vector<pb::Event> PeekEvents(size_t max_count) const;
  void RemoveEvents(size_t count);

  uint64_t GetDroppedEventCount() const;

 private:
  mutable std::mutex mutex_;
  std::condition_variable_any requested_;
  bool is_requested_ = false;
  std::deque<pb::Event> events_;
  uint64_t dropped_event_count_ = 0;
};

}  // namespace sidewinder
