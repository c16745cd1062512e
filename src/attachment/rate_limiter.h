#pragma once

#include <deque>
#include <optional>

#include "attachment/held_request.h"
#include "base/block_device.h"
#include "base/event_loop.h"

namespace sidewinder {

// Enforces a volume's IOPS and bandwidth limits by delaying requests in FIFO order. It sits above the mirror,
// so a delay never counts against a replica. The front ends bound its queue. Requests without data count
// only against the IOPS limit.
class RateLimiter final : public BlockDevice {
 public:
  // An idle volume may use this much of its rate at once.
  static constexpr Duration kBurstDuration = 100ms;

  RateLimiter(EventLoop& loop, BlockDevice& device) : loop_(loop), device_(device), timer_(loop) {}

  // 0 means unlimited. Also applies to waiting requests.
  void SetLimits(uint64_t iops_limit, uint64_t bytes_per_second_limit);
  // Submits the waiting requests now, regardless of the limits.
  void FlushWaitingRequests();
  // While enabled, each write flushes the waiting requests, itself included.
  void SetFlushOnWrite(bool is_enabled) { should_flush_on_write_ = is_enabled; }
  // While it is set, a request that has waited for `max_delay` passes regardless of the limits.
  void SetMaxDelay(std::optional<Duration> max_delay);
  uint64_t GetDelayedRequestCount() const { return delayed_request_count_; }

  uint64_t GetSize() const override { return device_.GetSize(); }
  bool IsBacklogged() const override { return device_.IsBacklogged(); }
  void Read(ByteRange range, ResultCallback<BufferList> callback) override;
  void Write(uint64_t offset, Buffer data, StatusCallback callback) override;
  void WriteZeroes(ByteRange range, StatusCallback callback) override;
  void GetAllocatedRanges(ByteRange range, ResultCallback<std::vector<ByteRange>> callback) override;
  void SelectClient(ClientId client) override { client_ = client; }
  void RemoveClient(ClientId client) override { device_.RemoveClient(client); }
  void RecordDisconnectRequest(ClientId client) override { device_.RecordDisconnectRequest(client); }
  void CancelClientRequests(ClientId client) override;

 private:
  // A token bucket that may go into debt, so that a request of any size can pass.
  struct Bucket {
    uint64_t units_per_second = 0;
    MonotonicTime ready_time;  // When the debt is repaid.

    void SetRate(uint64_t rate);
    void ChargeUnits(uint64_t unit_count, MonotonicTime current_time);
  };

  struct WaitingRequest {
    ClientId client;
    uint64_t byte_count;
    MonotonicTime arrival_time;
    HeldRequest request;
  };

  template <typename Callback, typename Function>
  void SubmitOrEnqueue(uint64_t byte_count, Callback callback, Function submit);
  void SubmitWaitingRequests();
  void SubmitRequest(WaitingRequest& entry);
  void StartTimer();
  void ChargeRequest(uint64_t byte_count);
  Duration GetDelay() const;
  // Of the first waiting request.
  Duration GetRemainingWait() const;

  EventLoop& loop_;
  BlockDevice& device_;
  ClientId client_ = nullptr;
  bool should_flush_on_write_ = false;
  std::optional<Duration> max_delay_;
  Bucket request_bucket_;
  Bucket byte_bucket_;
  std::deque<WaitingRequest> waiting_requests_;
  uint64_t delayed_request_count_ = 0;
  Timer timer_;
};

}  // namespace sidewinder
