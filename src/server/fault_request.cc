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

absl::StatusOr<ByteRange> DecodeDiskRange(uint64_t offset, uint64_t length) {
  const ByteRange range{offset, length};
  if (length > 0 && range.FitsIn(UINT64_MAX)) return range;
  return absl::InvalidArgumentError(fmt::format("offset={} and length={} are not a range", offset, length));
}

template <typename Fault>
absl::StatusOr<DiskFault> DecodeWriteFault(const Request::WriteSelection& writes) {
  const uint64_t length = writes.length() != 0 ? writes.length() : UINT64_MAX - writes.offset();
  SW_ASSIGN_OR_RETURN(const ByteRange range, DecodeDiskRange(writes.offset(), length));
  return Fault{writes.probability(), range};
}

void FlipEachBit(FaultInjectingDisk& disk, std::vector<uint64_t> offsets, StatusCallback callback) {
  if (offsets.empty()) return callback(absl::OkStatus());
  const uint64_t offset = offsets.back();
  offsets.pop_back();
  disk.FlipBit(offset, [&disk, offsets = std::move(offsets),
                        callback = std::move(callback)](const absl::Status& status) mutable {
    status.ok() ? FlipEachBit(disk, std::move(offsets), std::move(callback)) : callback(status);
  });
}

void FlipBits(FaultInjectingDisk* disk, const std::vector<uint64_t>& offsets, StatusCallback callback) {
  if (disk == nullptr) return callback(absl::FailedPreconditionError("the disk is not open"));
  for (const uint64_t offset : offsets) {
    if (offset < disk->GetSize()) continue;
    return callback(absl::InvalidArgumentError(
        fmt::format("offset={} is not below the disk's size={}", offset, disk->GetSize())));
  }
  FlipEachBit(*disk, offsets, std::move(callback));
}

absl::StatusOr<FaultCommand::Action> DecodeAction(const Request& request) {
  switch (request.fault_case()) {
    case Request::kClearAll:
      return FaultCommand::ClearAll{};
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
    case Request::kBadRange: {
      const Request::BadRange& bad_range = request.bad_range();
      SW_ASSIGN_OR_RETURN(const OperationFilter operations, DecodeOperations(bad_range.operations()));
      SW_ASSIGN_OR_RETURN(const ByteRange range, DecodeDiskRange(bad_range.offset(), bad_range.length()));
      return FaultCommand::AddBadRange{range, operations};
    }
    case Request::kFlipBits:
      return FaultCommand::FlipBits{
          {request.flip_bits().offsets().begin(), request.flip_bits().offsets().end()}};
    case Request::kLoseWrites:
      return DecodeWriteFault<LostWriteFault>(request.lose_writes());
    case Request::kMisdirectWrites:
      return DecodeWriteFault<MisdirectedWriteFault>(request.misdirect_writes());
    case Request::kReadOnly:
      return ReadOnlyFault{};
    case Request::kRemove:
      return FaultCommand::RemoveDevice{};
    default:
      return absl::InvalidArgumentError("the request names no fault");
  }
}

}  // namespace

absl::StatusOr<FaultCommand> DecodeFaultRequest(const Request& request) {
  FaultCommand command;
  SW_ASSIGN_OR_RETURN(command.action, DecodeAction(request));
  if (const auto* fault = std::get_if<DiskFault>(&command.action)) SW_RETURN_IF_ERROR(ValidateFault(*fault));
  if (request.duration_microseconds() != 0) {
    SW_ASSIGN_OR_RETURN(command.duration,
                        DecodeDuration("duration_microseconds", request.duration_microseconds()));
  }
  return command;
}

void ApplyFaultCommand(const FaultCommand& command, EventLoop& loop, DeviceDefects& defects,
                       FaultInjectingDisk* disk, StatusCallback callback) {
  if (const auto* flip = std::get_if<FaultCommand::FlipBits>(&command.action))
    return FlipBits(disk, flip->offsets, std::move(callback));
  if (const auto* fault = std::get_if<DiskFault>(&command.action)) {
    if (disk != nullptr) disk->SetFault(*fault, command.duration);
  } else if (const auto* bad_range = std::get_if<FaultCommand::AddBadRange>(&command.action)) {
    defects.AddBadRange(bad_range->range, bad_range->operations);
  } else if (std::holds_alternative<FaultCommand::RemoveDevice>(command.action)) {
    defects.RemoveDevice(command.duration ? loop.GetTime() + *command.duration : MonotonicTime::max());
  } else {
    defects.Clear();
    if (disk != nullptr) disk->ClearFaults();
  }
  callback(absl::OkStatus());
}

}  // namespace sidewinder
