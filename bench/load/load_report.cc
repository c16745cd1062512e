#include "bench/load/load_report.h"

namespace sidewinder {

void RequestLatencies::Merge(const RequestLatencies& other) {
  write.Merge(other.write);
  read.Merge(other.read);
  overlapping_read.Merge(other.overlapping_read);
}

LatencyHistogram RequestLatencies::CombineClasses() const {
  LatencyHistogram combined = write;
  combined.Merge(read);
  combined.Merge(overlapping_read);
  return combined;
}

void LoadCounters::AddFailure(std::string description) {
  constexpr size_t kMaxFailureCount = 10;
  if (failures.size() < kMaxFailureCount) failures.push_back(std::move(description));
}

void LoadCounters::Merge(const LoadCounters& other) {
  wrong_read_count += other.wrong_read_count;
  error_count += other.error_count;
  outstanding_count += other.outstanding_count;
  dropped_count += other.dropped_count;
  reconnect_count += other.reconnect_count;
  read_bytes += other.read_bytes;
  written_bytes += other.written_bytes;
  read_back_bytes += other.read_back_bytes;
  max_outstanding_age = std::max(max_outstanding_age, other.max_outstanding_age);
  max_generator_delay = std::max(max_generator_delay, other.max_generator_delay);
  for (const std::string& failure : other.failures) AddFailure(failure);
}

bool LoadReport::IsCorrect() const {
  return counters.wrong_read_count == 0 && counters.error_count == 0 && counters.outstanding_count == 0 &&
         counters.dropped_count == 0;
}

}  // namespace sidewinder
