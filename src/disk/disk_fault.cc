#include "disk/disk_fault.h"

#include <fmt/format.h>

namespace sidewinder {
namespace {

absl::Status ValidateProbability(double probability) {
  if (probability >= 0 && probability <= 1) return absl::OkStatus();
  return absl::InvalidArgumentError(fmt::format("probability={} is not between 0 and 1", probability));
}

absl::Status ValidateParameters(const FreezeFault& /*fault*/) { return absl::OkStatus(); }
absl::Status ValidateParameters(const FailFault& fault) { return ValidateProbability(fault.probability); }
absl::Status ValidateParameters(const HangFault& fault) { return ValidateProbability(fault.probability); }
absl::Status ValidateParameters(const ReadOnlyFault& /*fault*/) { return absl::OkStatus(); }
absl::Status ValidateParameters(const LostWriteFault& fault) {
  return ValidateProbability(fault.probability);
}
absl::Status ValidateParameters(const MisdirectedWriteFault& fault) {
  return ValidateProbability(fault.probability);
}

absl::Status ValidateParameters(const LimitFault& fault) {
  if (fault.operations_per_second > 0 || fault.bytes_per_second > 0) return absl::OkStatus();
  return absl::InvalidArgumentError("iops=0 and bandwidth=0: at least one must be positive");
}

absl::Status ValidateParameters(const SlowFault& fault) {
  const double median = ToMilliseconds(fault.median);
  if (fault.median <= 0s)
    return absl::InvalidArgumentError(fmt::format("median={}ms is not positive", median));
  for (const auto& [name, delay] :
       {std::pair{"p99", fault.p99}, {"max", fault.maximum.value_or(fault.p99)}}) {
    if (delay >= fault.median) continue;
    return absl::InvalidArgumentError(
        fmt::format("{}={}ms is less than median={}ms", name, ToMilliseconds(delay), median));
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status ValidateFault(const DiskFault& fault) {
  return std::visit([](const auto& parameters) { return ValidateParameters(parameters); }, fault);
}

}  // namespace sidewinder
