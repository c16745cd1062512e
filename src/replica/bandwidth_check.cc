#include "replica/bandwidth_check.h"

namespace sidewinder {
namespace {

constexpr Duration kWriteDuration = 80ms;
// A throttle admits this much of its rate at once.
constexpr Duration kBurstAllowance = 100ms;
constexpr int kMaxCheckWriteCount = 4;

}  // namespace

BandwidthCheck::BandwidthCheck(EventLoop& loop, MonitoredDisk& disk, ByteRange probe_area, Callback callback)
    : loop_(loop),
      disk_(disk),
      offset_(probe_area.offset),
      zeroes_(Buffer::AllocateZeroed(probe_area.length)),
      callback_(std::move(callback)),
      start_time_(loop.GetTime()),
      initial_byte_count_(GetDeviceByteCount()),
      timeout_timer_(loop) {
  timeout_timer_.Start(kTimeout, [this] { Finish(GetShownBandwidth()); });
  SendWrite();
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
