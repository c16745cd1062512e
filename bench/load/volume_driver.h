#pragma once

#include <deque>
#include <memory>
#include <string>
#include <vector>

#include "base/moving_median.h"
#include "bench/load/history_writer.h"
#include "bench/load/load_config.h"
#include "bench/load/load_report.h"
#include "bench/load/traffic_pattern.h"
#include "bench/load/volume_client.h"

namespace sidewinder {

// What the volumes of one worker thread share.
struct WorkerContext {
  const LoadConfig& config;
  HistoryWriter* history = nullptr;  // Optional.
  int epoll_descriptor = -1;
  double rate = 0;  // Over all workers.
  LoadCounters counters;
  RequestLatencies interval_latencies;
  MovingMedian latency;
  std::vector<RequestLatencies> phase_latencies{1};  // The last one is the current phase.
};

// Sends, resends, checks and times the requests of one volume. Used only by its worker's thread.
class VolumeDriver {
 public:
  VolumeDriver(WorkerContext& context, uint32_t volume_index, size_t target_index, double share,
               ReadChecker& checker);

  const std::string& name() const { return target_.name; }
  bool is_connected() const { return is_connected_; }
  const std::string& last_connection_failure() const { return last_connection_failure_; }
  uint64_t sweep_remaining_bytes() const { return sweep_remaining_bytes_; }
  const std::map<size_t, Duration>& max_latency_by_phase() const { return max_latency_by_phase_; }
  uint64_t CountOutstandingRequests() const;
  Duration GetMaxOutstandingAge() const;

  // The request is sent by the next DispatchRequests.
  void AddArrival(MonotonicTime due_time);
  // Forgets the requests that are due, but have never been sent.
  void DiscardBacklog() { backlog_.clear(); }
  void HandleEvents(uint32_t descriptor_index, uint32_t epoll_events);
  void ConnectIfDisconnected();
  // Sends as many requests as are due and fit the queue depth.
  void DispatchRequests();

  // `operation` is kReadBack or kPrefill.
  void StartSweep(LoadOperation operation);
  void ExpectTakeover() { is_takeover_expected_ = true; }
  void Redirect(std::string address);

 private:
  struct Arrival {
    MonotonicTime due_time;
    size_t phase_index = 0;
  };

  void FinishConnecting();
  void Disconnect(std::string reason);
  void SendSweepRequest();
  void FinishSweepRequest(const LoadRequest& request);
  void SendNewRequest(Arrival arrival);
  void SendAttempt(LoadRequest request);
  void HandleError(LoadRequest request, int error_number);
  void AbandonAttempt(const LoadRequest& request, int error_number);
  void CompleteWrite(const LoadRequest& request);
  void CompleteRead(const LoadRequest& request, std::span<const Sector> sectors);
  void RecordLatency(const LoadRequest& request, LatencyHistogram RequestLatencies::*request_class);
  void RecordFailure(const LoadRequest& request, std::string_view description);

  WorkerContext& context_;
  LoadTarget target_;
  const uint64_t volume_tag_;
  const uint32_t volume_index_;  // Within the worker.
  const uint32_t connection_count_;
  const bool is_idle_;
  ReadChecker& checker_;
  TrafficPattern traffic_;

  std::unique_ptr<VolumeClient> client_;  // Null between connection attempts.
  bool is_connected_ = false;
  bool is_redirected_ = false;  // The volume then stands for a new VM, whose process no host has fenced.
  bool is_takeover_expected_ = false;
  std::string last_connection_failure_;
  uint64_t volume_size_ = 0;  // At the first connection.

  std::map<size_t, Duration> max_latency_by_phase_;
  std::deque<Arrival> backlog_;
  std::deque<LoadRequest> resend_queue_;
  LoadOperation sweep_operation_{};
  std::vector<ByteRange> sweep_ranges_;
  uint64_t sweep_depth_ = 0;
  uint64_t sweep_remaining_bytes_ = 0;
};

}  // namespace sidewinder
