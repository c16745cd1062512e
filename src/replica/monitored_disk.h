#pragma once

#include <array>
#include <optional>

#include "base/event_loop.h"
#include "disk/disk.h"
#include "store/store.h"

namespace sidewinder {

// The device's history for reads, or for durable writes and flushes.
struct DeviceActivity {
  uint64_t outstanding_count = 0;
  MonotonicTime last_success_time;
  // Since when operations have been outstanding with no completion. Valid if `outstanding_count` > 0.
  MonotonicTime wait_start_time;
  // The start of the first operation after the last completion. An older, hung operation does not set it.
  std::optional<MonotonicTime> unanswered_start_time;
  // These three describe the errors since the last success.
  uint64_t consecutive_error_count = 0;
  MonotonicTime first_error_time;
  absl::Status last_error;
};

// Sits below the store and records what the device really completes.
class MonitoredDisk final : public Disk {
 public:
  // Runs inside each call that starts an operation, so it must not use the disk or the store.
  using StartHandler = absl::AnyInvocable<void(TrafficClass traffic_class, uint64_t byte_count)>;
  // Runs for each successful read, durable write and flush, under the same restriction.
  using LatencyHandler = absl::AnyInvocable<void(Duration latency)>;
  // Runs for every successful operation, under the same restriction.
  using SuccessHandler = absl::AnyInvocable<void(uint64_t byte_count, Duration latency)>;

  MonitoredDisk(EventLoop& loop, Disk& disk) : loop_(loop), disk_(disk) {}

  void SetStartHandler(StartHandler handler) { start_handler_ = std::move(handler); }
  void SetLatencyHandler(LatencyHandler handler) { latency_handler_ = std::move(handler); }
  void SetSuccessHandler(SuccessHandler handler) { success_handler_ = std::move(handler); }

  const DeviceActivity& GetActivity(ProbeKind kind) const { return activities_[static_cast<size_t>(kind)]; }
  // Counts successful reads and writes.
  uint64_t GetByteCount(TrafficClass traffic_class) const {
    return byte_counts_[static_cast<size_t>(traffic_class)];
  }
  uint64_t GetErrorCount() const { return error_count_; }

  uint64_t GetSize() const override { return disk_.GetSize(); }
  uint32_t GetSectorSize() const override { return disk_.GetSectorSize(); }
  void Read(ByteRange range, TrafficClass traffic_class, ResultCallback<Buffer> callback) override;
  void Write(uint64_t offset, BufferList data, Durability durability, TrafficClass traffic_class,
             StatusCallback callback) override;
  void WriteZeroes(ByteRange range, TrafficClass traffic_class, StatusCallback callback) override;
  void Flush(StatusCallback callback) override;

 private:
  struct Operation {
    std::optional<ProbeKind> kind;  // Empty for a volatile write, which a cache can complete in a freeze.
    TrafficClass traffic_class;
    uint64_t byte_count;
    MonotonicTime start_time;  // Set by RecordStart.
  };

  void RecordStart(Operation& operation);
  void RecordCompletion(const Operation& operation, const absl::Status& status);
  StatusCallback TrackOperation(Operation operation, StatusCallback callback);

  EventLoop& loop_;
  Disk& disk_;
  StartHandler start_handler_;
  LatencyHandler latency_handler_;
  SuccessHandler success_handler_;
  std::array<DeviceActivity, 2> activities_;  // By ProbeKind.
  std::array<uint64_t, 3> byte_counts_{};     // By TrafficClass.
  uint64_t error_count_ = 0;
};

}  // namespace sidewinder
