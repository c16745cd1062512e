#pragma once

#include <map>
#include <string>
#include <vector>

#include "bench/load/latency_histogram.h"

namespace sidewinder {

// Latencies count from the time at which a request was due, across reconnections.
struct RequestLatencies {
  LatencyHistogram write;
  LatencyHistogram read;
  LatencyHistogram overlapping_read;  // See ReadCheckResult::overlaps_blocked_write.

  void Merge(const RequestLatencies& other);
  LatencyHistogram CombineClasses() const;
};

struct LoadCounters {
  uint64_t wrong_read_count = 0;
  uint64_t error_count = 0;
  uint64_t outstanding_count = 0;  // Due, and not completed.
  uint64_t dropped_count = 0;      // Never sent, because a volume's backlog was full.
  uint64_t reconnect_count = 0;
  uint64_t read_bytes = 0;
  uint64_t written_bytes = 0;
  uint64_t read_back_bytes = 0;
  Duration max_outstanding_age{};
  Duration max_generator_delay{};     // The generator's own lateness, which the latencies include.
  std::vector<std::string> failures;  // Describes the first wrong reads and errors.

  void AddFailure(std::string description);
  void Merge(const LoadCounters& other);
};

struct LoadPhase {
  std::string name;
  Duration start_time{};       // Since the start of the run.
  RequestLatencies latencies;  // Of the requests that became due in this phase.
  std::map<std::string, Duration> max_latency_by_volume;
};

struct LoadReport {
  MonotonicTime start_time;
  Duration elapsed_time{};
  Duration cpu_time{};  // Of the worker threads.
  LoadCounters counters;
  RequestLatencies total;
  std::vector<LoadPhase> phases;

  // True if every request completed without an error or wrong data.
  bool IsCorrect() const;
};

}  // namespace sidewinder
