#pragma once

#include <deque>
#include <functional>
#include <map>
#include <vector>

#include "base/event_loop.h"
#include "replica/background_limiter.h"
#include "replica/monitored_disk.h"
#include "replica/stream_queue.h"
#include "replica/write_service_tracker.h"

namespace sidewinder {

// Decides when the requests of one disk's streams, and the store's write-back, start. All start at once while
// the device window is open. Otherwise they share the device by cost, with start-time fair queueing among
// these flows: each stream's guest requests, all background requests, and write-back.
class RequestScheduler {
 public:
  using StreamKey = uint64_t;

  struct StartedRequest {
    StreamKey stream_key;
    CreditClass credit_class;
    MonotonicTime start_time;
    uint64_t background_cost = 0;
    std::optional<WriteServiceTracker::Handle> write;
  };
  // Must lead to a later FinishRequest, even if the stream is removed, and must not call the scheduler.
  using StartHandler = absl::AnyInvocable<void(Frame request, const StartedRequest& started)>;

  // `has_waiting_write` is Store::HasWaitingWrite. Writes then wait here, where they are ordered fairly.
  RequestScheduler(EventLoop& loop, MonitoredDisk& disk, std::function<bool()> has_waiting_write,
                   DiskGroup& group, uint64_t disk_bandwidth);

  StreamKey AddStream(StartHandler start_handler);
  // Drops the stream's queued requests.
  void RemoveStream(StreamKey stream_key);

  // May start the request inside the call.
  void SubmitRequest(StreamKey stream_key, Frame request);
  void FinishRequest(const StartedRequest& started);

  Duration MeasureMaxWriteServiceTime() {
    return writes_.MeasureMaxServiceTime(disk_.window(), loop_.GetTime());
  }
  BackgroundLimiter& limiter() { return limiter_; }

 private:
  // The flow with the lowest virtual time goes first.
  using VirtualTime = uint64_t;

  struct StreamState {
    StreamKey key;
    StartHandler start_handler;
    StreamQueue queue;
    VirtualTime virtual_time = 0;
    std::array<uint32_t, 3> started_counts{};  // By CreditClass.
    bool is_waiting = false;                   // It is in waiting_streams_.
    CreditClass last_class = CreditClass::kRead;
    MonotonicTime turn_start_time;
    uint64_t turn_length = 0;  // Consecutive requests of `last_class`.
    MonotonicTime last_request_time;
  };

  bool CanStart(const StreamState& stream, CreditClass credit_class) const;
  bool CanStartWriteBack() const;
  // Returns the class of the stream's next guest request that can start. Reads and writes alternate.
  std::optional<CreditClass> SelectGuestClass(const StreamState& stream) const;
  void UpdateWaitingStreams(StreamState& stream);
  bool HasWaitingWork() const;

  void ScheduleDispatch();
  void Dispatch();
  // These return false if nothing could start.
  bool StartNextOperation(bool& may_start_background);
  bool StartBackgroundRequest();
  void StartRequest(StreamState& stream, CreditClass credit_class);
  void ChargeFlow(VirtualTime& flow_time, uint64_t cost);

  EventLoop& loop_;
  MonitoredDisk& disk_;
  const std::function<bool()> has_waiting_write_;
  BackgroundLimiter limiter_;
  WriteServiceTracker writes_;
  StreamKey last_stream_key_ = 0;
  std::map<StreamKey, StreamState> streams_;
  std::vector<StreamState*> waiting_streams_;    // Those with a guest request.
  std::deque<StreamState*> background_streams_;  // Those with a background request, in round-robin order.
  VirtualTime virtual_time_ = 0;
  VirtualTime background_time_ = 0;
  VirtualTime write_back_time_ = 0;
  size_t started_guest_request_count_ = 0;
  bool is_dispatch_posted_ = false;
  Timer window_timer_;
  CallbackScope scope_;
};

}  // namespace sidewinder
