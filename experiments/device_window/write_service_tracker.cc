#include "replica/write_service_tracker.h"

#include <algorithm>

namespace sidewinder {

WriteServiceTracker::Handle WriteServiceTracker::StartWrite(MonotonicTime current_time) {
  if (unused_nodes_.empty()) unused_nodes_.emplace_back();
  const auto write = unused_nodes_.begin();
  *write = {current_time};
  queued_writes_.splice(queued_writes_.end(), unused_nodes_, write);
  return write;
}

void WriteServiceTracker::RequeueNewestWrite(MonotonicTime current_time) {
  if (queued_writes_.empty() && !overtaken_writes_.empty())
    queued_writes_.splice(queued_writes_.end(), overtaken_writes_, std::prev(overtaken_writes_.end()));
  if (!queued_writes_.empty()) queued_writes_.back() = {current_time};
}

void WriteServiceTracker::FinishWrite(Handle write) {
  unused_nodes_.splice(unused_nodes_.begin(), write->is_overtaken ? overtaken_writes_ : queued_writes_,
                       write);
}

void WriteServiceTracker::RecordCompletion(const DeviceWindow::Operation& operation,
                                           const DeviceWindow::Completion& completion,
                                           const DeviceWindow& window, MonotonicTime current_time) {
  if (!completion.advances_writes) return;
  while (!queued_writes_.empty() && queued_writes_.front().service_start_time < operation.start_time) {
    queued_writes_.front() = {std::max(queued_writes_.front().service_start_time, queue_end_time_), true};
    overtaken_writes_.splice(overtaken_writes_.end(), queued_writes_, queued_writes_.begin());
  }
  if (completion.was_queued && window.HasStandingQueue())
    queue_end_time_ = current_time - window.GetBaseLatency(OperationKind::kDurableWrite);
}

Duration WriteServiceTracker::MeasureMaxServiceTime(const DeviceWindow& window, MonotonicTime current_time) {
  // In a queue that many disks share, each has too few completions of its own to show that it moves.
  queue_end_time_ = std::max(queue_end_time_, window.GetSharedProgressTime(OperationKind::kDurableWrite) -
                                                  window.GetBaseLatency(OperationKind::kDurableWrite));
  if (!overtaken_writes_.empty()) return current_time - overtaken_writes_.front().service_start_time;
  if (queued_writes_.empty()) return 0s;
  return current_time - std::max(queued_writes_.front().service_start_time, queue_end_time_);
}

}  // namespace sidewinder
