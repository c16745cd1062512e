#include "server/fault_request.h"

#include "base/status_macros.h"
#include "fmt/format.h"

namespace sidewinder {
namespace {

using Request = pb::DiskFaultRequest;

absl::StatusOr<Duration> DecodeDuration(const char* field_name, uint64_t microseconds) {
  constexpr uint64_t kMaxMicroseconds = std::chrono::years(10) / 1us;
  if (microseconds <= kMaxMicroseconds) return std::chrono::microseconds(microseconds);
  return absl::InvalidArgumentError(fmt::format("{}={} exceeds 10 years", field_name, microseconds));
}

absl::StatusOr<OperationFilter> DecodeOperations(Request::Operations operations) {
  switch (operations) {
    case Request::ALL:
      return OperationFilter::kAll;
    case Request::READS:
      return OperationFilter::kReads;
    case Request::WRITES:
      return OperationFilter::kWrites;
    default:
      return absl::InvalidArgumentError(
          fmt::format("operations={} is unknown", static_cast<int>(operations)));
  }
}

absl::StatusOr<DiskFault> DecodeSlowFault(const Request::Slow& slow) {
  SlowFault fault;
  SW_ASSIGN_OR_RETURN(fault.median, DecodeDuration("median_microseconds", slow.median_microseconds()));
  SW_ASSIGN_OR_RETURN(fault.p99, DecodeDuration("p99_microseconds", slow.p99_microseconds()));
  if (slow.max_microseconds() != 0) {
    SW_ASSIGN_OR_RETURN(fault.maximum, DecodeDuration("max_microseconds", slow.max_microseconds()));
  }
  return fault;
}

absl::StatusOr<DiskFault> DecodeFault(const Request& request) {
  switch (request.fault_case()) {
    case Request::kFreeze: {
      SW_ASSIGN_OR_RETURN(const OperationFilter operations, DecodeOperations(request.freeze().operations()));
      return FreezeFault{operations};
    }
    case Request::kSlow:
      return DecodeSlowFault(request.slow());
    case Request::kLimit:
      return LimitFault{request.limit().iops(), request.limit().bytes_per_second()};
    case Request::kFail: {
      SW_ASSIGN_OR_RETURN(const OperationFilter operations, DecodeOperations(request.fail().operations()));
      return FailFault{operations, request.fail().probability()};
    }
    case Request::kHang:
      return HangFault{request.hang().probability()};
    default:
      return absl::InvalidArgumentError("the request names no fault");
  }
}

}  // namespace

absl::StatusOr<FaultCommand> DecodeFaultRequest(const Request& request) {
  FaultCommand command;
  if (request.has_clear_all()) return command;
  SW_ASSIGN_OR_RETURN(command.fault, DecodeFault(request));
  SW_RETURN_IF_ERROR(ValidateFault(*command.fault));
  if (request.duration_microseconds() != 0) {
    SW_ASSIGN_OR_RETURN(command.duration,
                        DecodeDuration("duration_microseconds", request.duration_microseconds()));
  }
  return command;
}

}  // namespace sidewinder
