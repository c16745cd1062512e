#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <variant>

#include "base/time.h"
#include "base/types.h"

namespace sidewinder {

// Zeroing and flushing count as writes.
enum class OperationFilter : uint8_t { kAll, kReads, kWrites };

// Holds every matching operation until the fault ends, then releases them in random order.
struct FreezeFault {
  OperationFilter operations = OperationFilter::kAll;
};

// Adds a log-normal delay to each operation. On a busy disk, batching changes it by up to 1 ms.
struct SlowFault {
  Duration median{};
  Duration p99{};
  std::optional<Duration> maximum;
};

// Serves one FIFO queue at a fixed rate. Copies share the queue, across threads too. A rate of 0 is
// unlimited.
struct LimitFault {
  uint64_t operations_per_second = 0;
  uint64_t bytes_per_second = 0;
  Duration burst_allowance{};  // Up to this much unused time serves later operations at once.
  std::shared_ptr<std::atomic<MonotonicTime>> queue_end_time = std::make_shared<std::atomic<MonotonicTime>>();
};

// Fails the drawn operations with EIO. They do not reach the medium.
struct FailFault {
  OperationFilter operations = OperationFilter::kAll;
  double probability = 1.0;
};

// Holds the drawn operations until the fault ends.
struct HangFault {
  double probability = 0.0;
};

// Fails every write with EROFS.
struct ReadOnlyFault {};

// The drawn writes that lie inside `range` succeed without reaching the medium.
struct LostWriteFault {
  double probability = 1.0;
  ByteRange range{0, UINT64_MAX};
};

// The drawn writes that lie inside `range` succeed, but land elsewhere in `range`, up to 1 MiB away.
struct MisdirectedWriteFault {
  double probability = 1.0;
  ByteRange range{0, UINT64_MAX};
};

// An operation passes through the faults in this order.
using DiskFault = std::variant<LimitFault, SlowFault, HangFault, FreezeFault, FailFault, ReadOnlyFault,
                               LostWriteFault, MisdirectedWriteFault>;

// Returns InvalidArgument, naming the parameter and its value, if a parameter is out of range.
absl::Status ValidateFault(const DiskFault& fault);

}  // namespace sidewinder
