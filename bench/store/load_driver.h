#pragma once

#include "bench/load/latency_histogram.h"
#include "bench/store/request_source.h"

namespace sidewinder {

struct LoadResult {
  LatencyHistogram read_latency;
  LatencyHistogram write_latency;
  uint64_t read_byte_count = 0;
  uint64_t written_byte_count = 0;
  Duration elapsed_time{};
};

// Sends requests to a layout. Each written sector starts with its address, which reads check. In an open
// loop, latency counts from the time at which a request was due.
class LoadDriver {
 public:
  LoadDriver(UringEventLoop& loop, BenchmarkLayout& layout, const StoreBenchmarkConfig& config)
      : loop_(loop), layout_(layout), config_(config), source_(config), arrival_timer_(loop) {}

  // Sends until either limit is reached, and then waits for the replies.
  LoadResult RunLoad(Duration duration, uint64_t max_request_count = UINT64_MAX);

 private:
  void SendDueRequests();
  void SendRequest(MonotonicTime due_time);
  void FinishRequest(LatencyHistogram& latency, MonotonicTime due_time);
  void CheckData(const VolumeRequest& request, const Buffer& data) const;

  UringEventLoop& loop_;
  BenchmarkLayout& layout_;
  const StoreBenchmarkConfig& config_;
  RequestSource source_;
  Timer arrival_timer_;
  MonotonicTime next_due_time_;
  MonotonicTime end_time_;
  uint64_t remaining_count_ = 0;
  int in_flight_count_ = 0;
  LoadResult result_;
};

}  // namespace sidewinder
