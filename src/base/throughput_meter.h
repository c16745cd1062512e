#pragma once

#include <array>
#include <atomic>
#include <cstdint>

#include "base/time.h"
#include "base/types.h"

namespace sidewinder {

// A resource can be limited by either rate, so capacities are compared in both.
struct Throughput {
  Throughput Scale(double factor) const {
    return {operations_per_second * factor, bytes_per_second * factor};
  }
  bool Exceeds(const Throughput& other) const {
    return operations_per_second > other.operations_per_second && bytes_per_second > other.bytes_per_second;
  }

  double operations_per_second = 0;
  double bytes_per_second = 0;
};

// No working link or CPU of a server is saturated below both of these rates.
inline constexpr Throughput kMinServerCapacity{500, 2 * kMiB};

// Sums of the complete intervals of the last 2 s. Intervals are aligned, so histories can be added.
class RateHistory {
 public:
  static constexpr Duration kInterval = 100ms;
  static constexpr int kIntervalCount = 20;
  static constexpr Duration kCurrentPeriod = 4 * kInterval;

  // Both are per second, over `period` and over the two adjacent intervals with the highest sum.
  double GetCurrentRate(Duration period = kCurrentPeriod) const;
  double GetPeakRate() const;
  void AddHistory(const RateHistory& other);

 private:
  friend class RateMeter;

  std::array<uint64_t, kIntervalCount> sums_{};  // Newest first.
};

// One thread adds, and any thread reads.
class RateMeter {
 public:
  void AddAmount(uint64_t amount, MonotonicTime current_time);
  RateHistory GetHistory(MonotonicTime current_time) const;

 private:
  struct Bucket {
    std::atomic<int64_t> interval_number;
    std::atomic<uint64_t> sum;
  };

  std::array<Bucket, RateHistory::kIntervalCount + 2> buckets_;
};

struct RecentThroughput {
  Throughput current;
  Throughput peak;
};

struct ThroughputHistory {
  Throughput GetCurrent(Duration period = RateHistory::kCurrentPeriod) const {
    return {operations.GetCurrentRate(period), bytes.GetCurrentRate(period)};
  }
  RecentThroughput GetRecent(Duration period = RateHistory::kCurrentPeriod) const {
    return {GetCurrent(period), {operations.GetPeakRate(), bytes.GetPeakRate()}};
  }
  void AddHistory(const ThroughputHistory& other) {
    operations.AddHistory(other.operations);
    bytes.AddHistory(other.bytes);
  }

  RateHistory operations;
  RateHistory bytes;
};

class ThroughputMeter {
 public:
  void AddOperation(uint64_t byte_count, MonotonicTime current_time) {
    operations_.AddAmount(1, current_time);
    bytes_.AddAmount(byte_count, current_time);
  }
  ThroughputHistory GetHistory(MonotonicTime current_time) const {
    return {operations_.GetHistory(current_time), bytes_.GetHistory(current_time)};
  }

 private:
  RateMeter operations_;
  RateMeter bytes_;
};

}  // namespace sidewinder
