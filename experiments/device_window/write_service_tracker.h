#pragma once

#include <list>

#include "replica/device_window.h"

namespace sidewinder {

// Separates the time that the started write requests of a disk spend in the device's queue from their service
// time. A write is in that queue while earlier operations keep completing and no later write has completed.
class WriteServiceTracker {
 public:
  struct Write {
    MonotonicTime service_start_time;  // The start time until it is overtaken.
    bool is_overtaken = false;
  };
  using Handle = std::list<Write>::iterator;

  Handle StartWrite(MonotonicTime current_time);
  // The write that started last is in a queue of the store, which has just moved.
  void RequeueNewestWrite(MonotonicTime current_time);
  void FinishWrite(Handle write);
  void RecordCompletion(const DeviceWindow::Operation& operation, const DeviceWindow::Completion& completion,
                        const DeviceWindow& window, MonotonicTime current_time);

  // Returns the longest service time among the unfinished writes.
  Duration MeasureMaxServiceTime(const DeviceWindow& window, MonotonicTime current_time);

 private:
  // The first two are in start order.
  std::list<Write> queued_writes_;
  std::list<Write> overtaken_writes_;
  std::list<Write> unused_nodes_;
  MonotonicTime queue_end_time_;  // Each of `queued_writes_` was in the queue until at least then.
};

}  // namespace sidewinder
