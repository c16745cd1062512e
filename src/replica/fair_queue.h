#pragma once

#include <deque>
#include <functional>
#include <list>
#include <map>
#include <vector>

#include "protocol/time_account.h"
#include "replica/background_limiter.h"
#include "replica/monitored_disk.h"
#include "replica/stream_queue.h"

namespace sidewinder {

// Decides when the requests of one disk's streams, and the store's write-back, start. All start at once while
// the device has room. Otherwise they share it by cost, with start-time fair queueing among these flows: each
// stream's guest reads, each stream's guest writes, and write-back. Background requests then get a fixed
// share.
class FairQueue {
 public:
  using StreamKey = uint64_t;

  struct RequestState {
    StreamKey stream_key;
    CreditClass credit_class;
    uint64_t sequence;
    uint64_t write_byte_count;
    uint64_t background_cost;
    CpuWaitClock::Reading arrival;
    CpuWaitClock::Reading start;  // Or when the store last freed space for it.
  };
  using StartedRequest = std::list<RequestState>::iterator;
  // Must lead to a later FinishRequest, even if the stream is removed, and must not call the queue.
  using StartHandler = absl::AnyInvocable<void(Frame request, const StartedRequest& started)>;

  // `has_waiting_write` is Store::HasWaitingWrite. Writes then wait here, where they are ordered fairly.
  FairQueue(EventLoop& loop, MonitoredDisk& disk, std::function<bool()> has_waiting_write, DiskGroup& group,
            uint64_t disk_bandwidth);
  ~FairQueue() { group_.stream_count() -= streams_.size(); }

  StreamKey AddStream(StartHandler start_handler);
  // Drops the stream's queued requests.
  void RemoveStream(StreamKey stream_key);

  // May start the request inside the call.
  void SubmitRequest(StreamKey stream_key, Frame request);
  void FinishRequest(const StartedRequest& started);

  TimeAccount GetTimeAccount(const StartedRequest& started) const;
  // Sets the fields about the stream's oldest write, and the token.
  void ReportStream(StreamKey stream_key, pb::OverloadReport& report) const;
  // True while guests use a saturated device, or wait for the server's CPU.
  bool IsContended() const;
  BackgroundLimiter& limiter() { return limiter_; }

 private:
  // The flow with the lowest virtual time goes first.
  using VirtualTime = uint64_t;

  struct Flow {
    VirtualTime virtual_time = 0;
    uint32_t started_count = 0;
    bool is_waiting = false;
  };
  struct StreamState {
    StreamKey key = 0;
    StartHandler start_handler;
    StreamQueue queue;
    std::array<Flow, 2> flows;  // By CreditClass.
    MonotonicTime last_request_time;
    RateMeter started_cost;  // Of guest requests.
  };
  // The flows that share the window of reads or that of writes.
  struct Direction {
    std::vector<StreamState*> waiting_streams;
    MonotonicTime last_start_time;
  };

  void HandleCompletion(const DeviceModel::Operation& operation, const absl::Status& status);
  void UpdateWaitingStreams(StreamState& stream);
  bool HasWaitingGuest() const;
  bool HasWaitingWork() const;
  bool IsStoreFull() const;
  bool CanStartWriteBack() const;
  VirtualTime GetMaxStartTime(CreditClass credit_class) const;
  bool CanSkipWindow(const StreamState& stream, CreditClass credit_class) const;

  void ScheduleDispatch();
  void Dispatch();
  // These return false if nothing could start.
  bool StartNextFlow(CreditClass credit_class);
  bool StartBackgroundRequest();
  void StartRequest(StreamState& stream, CreditClass credit_class);
  void ChargeFlow(VirtualTime& flow_time, uint64_t cost, uint64_t weight, uint64_t max_credit);

  EventLoop& loop_;
  MonitoredDisk& disk_;
  DeviceModel& model_;
  const std::function<bool()> has_waiting_write_;
  DiskGroup& group_;
  BackgroundLimiter limiter_;
  StreamKey last_stream_key_ = 0;
  std::map<StreamKey, StreamState> streams_;
  std::array<Direction, 2> directions_;  // By CreditClass.
  VirtualTime virtual_time_ = 0;
  VirtualTime write_back_time_ = 0;
  std::deque<StreamState*> background_streams_;  // Those with a background request, in round-robin order.
  uint64_t background_debt_ = 0;                 // The cost that other flows start before the next one.
  uint64_t transferable_debt_ = 0;               // The part of it that other disks may pay.
  MonotonicTime background_start_time_;
  MonotonicTime guest_wait_time_;

  std::list<RequestState> started_requests_;  // In start order.
  std::list<RequestState> unused_nodes_;
  std::array<uint64_t, 3> started_counts_{};  // By CreditClass.
  uint64_t started_write_bytes_ = 0;
  std::optional<StartedRequest> newest_write_;
  MonotonicTime overtaking_start_time_;  // The latest start of a durable write that has succeeded.
  bool is_dispatch_posted_ = false;
  Timer window_timer_;
  CallbackScope scope_;
};

}  // namespace sidewinder
