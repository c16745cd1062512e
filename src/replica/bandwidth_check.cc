#include "replica/bandwidth_check.h"

namespace sidewinder {
namespace {

constexpr Duration kWriteDuration = 70ms;
// A throttle admits this much of its rate at once.
constexpr Duration kBurstAllowance = 100ms;
constexpr int kMaxCheckWriteCount = 4;
// So few writes cannot saturate a device with a longer latency.
constexpr Duration kMaxCheckedLatency = 5ms;
constexpr int kLatencyAttemptCount = 3;

}  // namespace

BandwidthCheck::BandwidthCheck(EventLoop& loop, MonitoredDisk& disk, ByteRange probe_area, Callback callback)
    : loop_(loop),
      disk_(disk),
      offset_(probe_area.offset),
      zeroes_(Buffer::AllocateZeroed(probe_area.length)),
      callback_(std::move(callback)),
      timeout_timer_(loop) {
  timeout_timer_.Start(kTimeout, [this] { Finish(std::nullopt); });
  MeasureLatency(kLatencyAttemptCount);
}

void BandwidthCheck::MeasureLatency(int attempt_count) {
  if (attempt_count == 0) return Finish(std::nullopt);
  disk_.Write(offset_, {zeroes_.Slice(0, kBlockSize)}, Durability::kDurable, TrafficClass::kMetadata,
              scope_.Bind([this, attempt_count, send_time = loop_.GetTime()](const absl::Status& status) {
                if (!status.ok()) return Finish(std::nullopt);
                if (loop_.GetTime() - send_time > kMaxCheckedLatency)
                  return MeasureLatency(attempt_count - 1);
                start_time_ = loop_.GetTime();
                initial_byte_count_ = GetDeviceByteCount();
                SendWrite();
              }));
}

uint64_t BandwidthCheck::GetDeviceByteCount() const {
  return disk_.GetByteCount(TrafficClass::kGuest) + disk_.GetByteCount(TrafficClass::kBackground) +
         disk_.GetByteCount(TrafficClass::kMetadata);
}

void BandwidthCheck::SendWrite() {
  ++outstanding_count_;
  disk_.Write(offset_, {zeroes_}, Durability::kDurable, TrafficClass::kMetadata,
              scope_.Bind(std::bind_front(&BandwidthCheck::HandleWriteResult, this, loop_.GetTime())));
}

void BandwidthCheck::HandleWriteResult(MonotonicTime send_time, const absl::Status& status) {
  if (!status.ok()) return Finish(std::nullopt);
  const int max_count = std::min(outstanding_count_ + 1, kMaxCheckWriteCount);
  --outstanding_count_;
  const MonotonicTime expected_end_time = loop_.GetTime() + (loop_.GetTime() - send_time);
  while (outstanding_count_ < max_count && expected_end_time < start_time_ + kWriteDuration) SendWrite();
  if (outstanding_count_ == 0) Finish(GetShownBandwidth());
}

void BandwidthCheck::Finish(std::optional<uint64_t> bandwidth) {
  timeout_timer_.Cancel();
  scope_.Reset();
  callback_(bandwidth);
}

uint64_t BandwidthCheck::GetShownBandwidth() const {
  return (GetDeviceByteCount() - initial_byte_count_) /
         ToSeconds(loop_.GetTime() - start_time_ + kBurstAllowance);
}

}  // namespace sidewinder
