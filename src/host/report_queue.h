#pragma once

#include <deque>
#include <mutex>
#include <vector>

#include "proto/event.pb.h"
#include "service/wakeup_signal.h"

namespace sidewinder {

// Carries status changes and events from the data threads to the heartbeat thread. Thread-safe.
class ReportQueue {
 public:
  static constexpr size_t kMaxEventCount = 4096;

  void RequestHeartbeat() { heartbeat_trigger_.Notify(); }
  // Also requests a heartbeat. Drops `event` if the queue is full.
  void AddEvent(pb::Event event);

  WakeupSignal& heartbeat_trigger() { return heartbeat_trigger_; }
  // Returns the oldest events, which stay queued until RemoveEvents.
  std::vector<pb::Event> PeekEvents(size_t max_count) const;
  void RemoveEvents(size_t count);

  uint64_t GetDroppedEventCount() const;

 private:
  WakeupSignal heartbeat_trigger_;
  mutable std::mutex mutex_;
  std::deque<pb::Event> events_;
  uint64_t dropped_event_count_ = 0;
};

}  // namespace sidewinder
