#include "attachment/rate_limiter.h"

#include <algorithm>

namespace sidewinder {

void RateLimiter::Bucket::SetRate(uint64_t rate) {
  if (std::exchange(units_per_second, rate) != rate) ready_time = {};
}

void RateLimiter::Bucket::ChargeUnits(uint64_t unit_count, MonotonicTime current_time) {
  if (units_per_second == 0) return;
  const Duration cost(unit_count * std::nano::den / units_per_second);
  ready_time = std::max(ready_time, current_time - kBurstDuration) + cost;
}

void RateLimiter::SetLimits(uint64_t iops_limit, uint64_t bytes_per_second_limit) {
  request_bucket_.SetRate(iops_limit);
  byte_bucket_.SetRate(bytes_per_second_limit);
  if (!waiting_requests_.empty()) StartTimer();
}

void RateLimiter::SetMaxDelay(std::optional<Duration> max_delay) {
  max_delay_ = max_delay;
  if (!waiting_requests_.empty()) StartTimer();
}

void RateLimiter::CancelClientRequests(ClientId client) {
  for (WaitingRequest& entry : ExtractClientRequests(waiting_requests_, client)) entry.request.Cancel();
  device_.CancelClientRequests(client);
}

void RateLimiter::FlushWaitingRequests() {
  for (WaitingRequest& entry : std::exchange(waiting_requests_, {})) SubmitRequest(entry);
}

void RateLimiter::SubmitRequest(WaitingRequest& entry) {
  device_.SelectClient(entry.client);
  entry.request.Submit();
}

template <typename Callback, typename Function>
void RateLimiter::SubmitOrEnqueue(uint64_t byte_count, Callback callback, Function submit) {
  if (waiting_requests_.empty() && GetDelay() == 0ns) {
    ChargeRequest(byte_count);
    device_.SelectClient(client_);
    submit(std::move(callback));
    return;
  }
  ++delayed_request_count_;
  waiting_requests_.push_back(
      {client_, byte_count, loop_.GetTime(), HeldRequest(std::move(callback), std::move(submit))});
  if (!timer_.IsPending()) StartTimer();
}

void RateLimiter::Read(ByteRange range, ResultCallback<BufferList> callback) {
  SubmitOrEnqueue(range.length, std::move(callback),
                  [this, range](auto callback) { device_.Read(range, std::move(callback)); });
}

void RateLimiter::Write(uint64_t offset, Buffer data, StatusCallback callback) {
  const uint64_t byte_count = data.size();
  SubmitOrEnqueue(byte_count, std::move(callback),
                  [this, offset, data = std::move(data)](auto callback) mutable {
                    device_.Write(offset, std::move(data), std::move(callback));
                  });
  if (should_flush_on_write_) FlushWaitingRequests();
}

void RateLimiter::WriteZeroes(ByteRange range, StatusCallback callback) {
  SubmitOrEnqueue(0, std::move(callback),
                  [this, range](auto callback) { device_.WriteZeroes(range, std::move(callback)); });
  if (should_flush_on_write_) FlushWaitingRequests();
}

void RateLimiter::GetAllocatedRanges(ByteRange range, ResultCallback<std::vector<ByteRange>> callback) {
  SubmitOrEnqueue(0, std::move(callback),
                  [this, range](auto callback) { device_.GetAllocatedRanges(range, std::move(callback)); });
}

void RateLimiter::SubmitWaitingRequests() {
  while (!waiting_requests_.empty()) {
    if (GetRemainingWait() > 0ns) return StartTimer();
    WaitingRequest entry = std::move(waiting_requests_.front());
    waiting_requests_.pop_front();
    if (GetDelay() == 0ns) ChargeRequest(entry.byte_count);  // The debt stays that of one request.
    SubmitRequest(entry);
  }
}

void RateLimiter::StartTimer() {
  timer_.Start(GetRemainingWait(), [this] { SubmitWaitingRequests(); });
}

void RateLimiter::ChargeRequest(uint64_t byte_count) {
  const MonotonicTime current_time = loop_.GetTime();
  request_bucket_.ChargeUnits(1, current_time);
  byte_bucket_.ChargeUnits(byte_count, current_time);
}

Duration RateLimiter::GetDelay() const {
  return std::max(std::max(request_bucket_.ready_time, byte_bucket_.ready_time) - loop_.GetTime(), 0ns);
}

Duration RateLimiter::GetRemainingWait() const {
  if (!max_delay_) return GetDelay();
  return std::clamp<Duration>(waiting_requests_.front().arrival_time + *max_delay_ - loop_.GetTime(), 0ns,
                              GetDelay());
}

}  // namespace sidewinder
