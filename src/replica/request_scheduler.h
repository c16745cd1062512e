#pragma once

#include <array>
#include <deque>
#include <map>

#include "base/event_loop.h"
#include "replica/background_limiter.h"
#include "replica/device_window.h"
#include "replica/stream_queue.h"

namespace sidewinder {

// Decides when the reads, writes and hashes of one disk's streams start. Guest requests start at once unless
// the device has a standing queue; then the stream with the least work at the device goes first. Background
// requests take turns, after guests and within the background limit.
class RequestScheduler {
 public:
  using StreamKey = uint64_t;

  struct StartedRequest {
    StreamKey stream_key;
    CreditClass credit_class;
    uint64_t byte_count;
    DeviceWindow::Operation operation;  // Unused for a background request.
  };
  // Must lead to a later FinishRequest, even if the stream is removed, and must not call the scheduler.
  using StartHandler = absl::AnyInvocable<void(Frame request, const StartedRequest& started)>;

  RequestScheduler(EventLoop& loop, DiskGroup& group, uint64_t disk_bandwidth);

  StreamKey AddStream(StartHandler start_handler);
  // Drops the stream's queued requests.
  void RemoveStream(StreamKey stream_key);

  // May start the request inside the call.
  void SubmitRequest(StreamKey stream_key, Frame request);
  void FinishRequest(const StartedRequest& started);

  BackgroundLimiter& limiter() { return limiter_; }

 private:
  struct StreamState {
    StreamKey key;
    StartHandler start_handler;
    StreamQueue queue;
    std::array<uint64_t, 2> outstanding_costs{};  // By guest CreditClass.
  };

  // Reads and writes are apart, since a device can block one and serve the other.
  struct GuestClass {
    CreditClass credit_class;
    DeviceWindow window;
    std::deque<StreamState*> waiting_streams;
  };

  GuestClass& GetGuestClass(CreditClass credit_class) {
    return guest_classes_[static_cast<size_t>(credit_class)];
  }
  void StartOrQueueGuestRequests(GuestClass& guest_class, StreamState& stream);
  void StartWaitingGuestRequests(GuestClass& guest_class);
  void StartGuestRequest(GuestClass& guest_class, StreamState& stream);
  void StartBackgroundRequests();
  bool MustBackgroundYield() const;

  EventLoop& loop_;
  BackgroundLimiter limiter_;
  StreamKey last_stream_key_ = 0;
  std::map<StreamKey, StreamState> streams_;
  std::array<GuestClass, 2> guest_classes_{{{CreditClass::kWrite}, {CreditClass::kRead}}};
  size_t started_guest_request_count_ = 0;
  std::deque<StreamState*> background_streams_;  // In round-robin order.
  MonotonicTime last_background_start_time_;
  Timer yield_timer_;
};

}  // namespace sidewinder
