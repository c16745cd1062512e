#include "replica/device_model.h"

namespace sidewinder {
namespace {

constexpr uint64_t kMaxJoinedBytes = 2 * kOperationCost;
constexpr uint64_t kMaxClosedWindowBatchSize = 8 * kOperationCost;
constexpr Duration kMaxLargeBatchLatency = 200ms;
constexpr Duration kMinLagDelay = 40ms;
constexpr Duration kMaxLagGap = 500ms;
constexpr int kMaxLagGrowthFactor = 4;

// A deallocation has no bytes.
bool IsWriteBack(OperationKind kind, uint64_t byte_count) {
  return kind == OperationKind::kVolatileWrite && byte_count > 0;
}

}  // namespace

DeviceModel::DeviceModel(EventLoop& loop, DiskGroup& group, DiskGroup::Member& member)
    : loop_(loop),
      group_(group),
      member_(member),
      clock_(loop, [this](Duration delay) { RecordThreadDelay(delay); }),
      windows_{{{clock_, group.shared_queue(), group.members().size()},
                {clock_, group.shared_queue(), group.members().size()}}} {}

// A single pause is no lag, and neither are the delays of a server without load.
void DeviceModel::RecordThreadDelay(Duration delay) {
  const MonotonicTime current_time = loop_.GetTime();
  if (delay < kMinLagDelay) return;
  group_.RecordThreadDelay(delay, current_time);
  if (kMinServerCapacity.Exceeds(group_.GetRequestThroughput(current_time).peak)) return;
  if (current_time - delay - last_delay_time_ < kMaxLagGap)
    group_.RecordLag(std::min(delay, kMaxLagGrowthFactor * last_delay_), current_time);
  last_delay_ = delay;
  last_delay_time_ = current_time;
}

bool DeviceModel::HasRoom(OperationKind kind) const {
  return windows_[kind != OperationKind::kRead].HasRoom(kind == OperationKind::kDurableWrite ? reserved_bytes_
                                                                                             : 0);
}

// Traffic that no window limits can close this one for good, and leave a busy volume one batch per round
// trip.
bool DeviceModel::CanJoinBatch(uint64_t byte_count, bool has_waiting_read) const {
  const CongestionWindow& window = windows_[1];
  if (reserved_bytes_ == 0 || window.IsDraining()) return false;
  const uint64_t batch_size = reserved_bytes_ + byte_count;
  return batch_size <= kMaxJoinedBytes ||
         (!has_waiting_read && batch_size <= kMaxClosedWindowBatchSize &&
          window.latency() < kMaxLargeBatchLatency && window.IsNearlyClosed());
}

bool DeviceModel::HasRoomForIdleWrite(uint64_t guest_write_count) const {
  return write_back_window_.operation_count() <=
         guest_write_count + windows_[1].GetParallelCost() / kOperationCost;
}

void DeviceModel::RecordBacklog() {
  member_.backlog_end_time =
      loop_.GetTime() + std::max(RateHistory::kCurrentPeriod, 2 * windows_[1].base_latency());
}

DeviceModel::Operation DeviceModel::StartOperation(OperationKind kind, uint64_t byte_count,
                                                   bool is_progress_probe) {
  clock_.BeginOperation();
  if (kind == OperationKind::kDurableWrite && !is_progress_probe)
    reserved_bytes_ -= std::min(reserved_bytes_, byte_count);
  return {kind, byte_count, loop_.GetTime(),
          windows_[kind != OperationKind::kRead].StartOperation(is_progress_probe ? 0 : GetCost(byte_count),
                                                                kind == OperationKind::kDurableWrite),
          IsWriteBack(kind, byte_count) && write_back_window_.StartOperation(loop_.GetTime())};
}

void DeviceModel::FinishOperation(Operation& operation, bool is_successful) {
  const MonotonicTime current_time = loop_.GetTime();
  clock_.EndOperation();
  if (IsWriteBack(operation.kind, operation.byte_count))
    write_back_window_.FinishOperation(current_time - operation.start_time,
                                       operation.measures_write_back_latency);
  CongestionWindow& window = windows_[operation.kind != OperationKind::kRead];
  operation.was_queued = window.FinishOperation(operation.window_state);
  if (!is_successful) return;
  member_.device_operations.AddOperation(operation.byte_count, current_time);
  if (operation.kind == OperationKind::kDurableWrite)
    member_.mean_write_latency.store(window.mean_latency(), std::memory_order_relaxed);
  if (operation.kind == OperationKind::kVolatileWrite)
    member_.write_back_operations.AddAmount(1, current_time);
  if (operation.was_queued && window.IsSaturated()) RecordBacklog();
}

}  // namespace sidewinder
