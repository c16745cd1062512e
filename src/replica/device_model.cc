#include "replica/device_model.h"

namespace sidewinder {
namespace {

constexpr uint64_t kMaxJoinedBytes = 2 * kOperationCost;
constexpr Duration kMinLagDelay = 40ms;
constexpr Duration kMaxLagGap = 500ms;
constexpr int kMaxLagGrowthFactor = 4;
constexpr Duration kMinSlowSyncLatency = 25ms;
constexpr int kMinSyncLatencyFactor = 4;
constexpr int kAveragedWriteCount = 8;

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

bool DeviceModel::CanJoinBatch(uint64_t byte_count) const {
  return reserved_bytes_ > 0 && reserved_bytes_ + byte_count <= kMaxJoinedBytes && !windows_[1].IsDraining();
}

bool DeviceModel::HasRoomForIdleWrite(uint64_t guest_write_count) const {
  return volatile_write_count_ <= guest_write_count + windows_[1].GetParallelCost() / kOperationCost;
}

bool DeviceModel::WouldWriteBackDelaySyncs() const {
  const Duration latency = std::max(volatile_write_latency_, loop_.GetTime() - volatile_progress_time_);
  return volatile_write_count_ > 0 &&
         durable_write_latency_ > std::max(kMinSlowSyncLatency, kMinSyncLatencyFactor * latency);
}

void DeviceModel::RecordWriteLatency(OperationKind kind, Duration latency) {
  if (kind == OperationKind::kDurableWrite) {
    durable_write_latency_ += (latency - durable_write_latency_) / kAveragedWriteCount;
    return;
  }
  volatile_progress_time_ = loop_.GetTime();
  // The whole device has slowed down. At one write at a time, the average would take seconds to show that.
  const bool is_as_slow_as_syncs = latency > std::max(durable_write_latency_, kMinSlowSyncLatency);
  volatile_write_latency_ +=
      (latency - volatile_write_latency_) / (is_as_slow_as_syncs ? 1 : kAveragedWriteCount);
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
  if (kind == OperationKind::kVolatileWrite && volatile_write_count_++ == 0)
    volatile_progress_time_ = loop_.GetTime();
  return {kind, byte_count, loop_.GetTime(),
          windows_[kind != OperationKind::kRead].StartOperation(is_progress_probe ? 0 : GetCost(byte_count),
                                                                kind == OperationKind::kDurableWrite)};
}

void DeviceModel::FinishOperation(Operation& operation, bool is_successful) {
  const MonotonicTime current_time = loop_.GetTime();
  clock_.EndOperation();
  volatile_write_count_ -= operation.kind == OperationKind::kVolatileWrite;
  CongestionWindow& window = windows_[operation.kind != OperationKind::kRead];
  operation.was_queued = window.FinishOperation(operation.window_state);
  if (!is_successful) return;
  if (operation.kind != OperationKind::kRead)
    RecordWriteLatency(operation.kind, current_time - operation.start_time);
  member_.device_operations.AddOperation(operation.byte_count, current_time);
  if (operation.kind == OperationKind::kDurableWrite)
    member_.mean_write_latency.store(window.mean_latency(), std::memory_order_relaxed);
  if (operation.kind == OperationKind::kVolatileWrite)
    member_.write_back_operations.AddAmount(1, current_time);
  if (operation.was_queued && window.IsSaturated()) RecordBacklog();
}

}  // namespace sidewinder
