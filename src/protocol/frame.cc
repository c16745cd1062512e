#include "protocol/frame.h"

#include <algorithm>
#include <functional>

#include "absl/strings/ascii.h"
#include "base/refusal.h"
#include "fmt/format.h"

namespace sidewinder {
namespace {

// Returns 0 for a type that has no range.
uint64_t GetMaxRangeLength(FrameType type) {
  switch (type) {
    case FrameType::kRead:
    case FrameType::kWrite:
    case FrameType::kHash:
    case FrameType::kProbeWrite:
      return kMaxDataLength;
    case FrameType::kWriteZeroes:
      return kMaxZeroLength;
    case FrameType::kGetAllocation:
      return kMaxVolumeSize;
    default:
      return 0;
  }
}

bool IsValidSnapshotRequest(const FrameHeader& header) {
  if (header.type == FrameType::kSeal) return header.flags == 0 && header.offset == 0 && header.length == 0;
  if (!header.IsSnapshotAccess()) return true;
  const bool is_read = header.type == FrameType::kRead || header.type == FrameType::kHash;
  return header.IsBackground() && header.sequence != 0 &&
         (header.IsWrite() || (is_read && (header.flags & kChecksumFlag) == 0));
}

absl::Status ValidateRequestRange(const FrameHeader& header) {
  if (!IsValidSnapshotRequest(header)) {
    return absl::InvalidArgumentError(
        fmt::format("frame type={} flags={:#x} length={} sequence={} is not a valid snapshot request",
                    static_cast<int>(header.type), header.flags, header.length, header.sequence));
  }
  const uint64_t max_length = header.IsUnreadableWrite() ? kMaxDataLength : GetMaxRangeLength(header.type);
  if (max_length == 0) return absl::OkStatus();
  const uint64_t alignment =
      header.type == FrameType::kHash || header.type == FrameType::kProbeWrite ? kBlockSize : kSectorSize;
  if (header.length == 0 || header.length > max_length || !header.range().IsAligned(alignment) ||
      !header.range().FitsIn(kMaxVolumeSize)) {
    return absl::InvalidArgumentError(fmt::format(
        "frame offset={} length={} must be multiples of {}, with length in 1..{} and end at most {}",
        header.offset, header.length, alignment, max_length, kMaxVolumeSize));
  }
  const uint64_t expected_size =
      header.type == FrameType::kWrite || header.type == FrameType::kProbeWrite ? header.length : 0;
  if (header.payload_size != expected_size) {
    return absl::InvalidArgumentError(
        fmt::format("frame payload_size={}, expected {}", header.payload_size, expected_size));
  }
  return absl::OkStatus();
}

// The result is ASCII, since it ends up in protobuf strings, and invalid UTF-8 makes a message unparsable.
std::string GetErrorMessage(const Buffer& payload) {
  constexpr size_t kMaxMessageSize = 256;
  std::string message(payload.data(), payload.data() + std::min(payload.size(), kMaxMessageSize));
  std::ranges::replace_if(message, std::not_fn(absl::ascii_isprint), '?');
  return message;
}

}  // namespace

absl::Status ValidateFrameHeader(const FrameHeader& header) {
  if (header.magic != kFrameMagic) {
    return absl::InvalidArgumentError(
        fmt::format("frame magic={:#x}, expected {:#x}", header.magic, kFrameMagic));
  }
  if (header.type < FrameType::kOpen || header.type > FrameType::kGetChanges ||
      header.status > FrameStatus::kDamaged ||
      (header.flags & ~(kBackgroundFlag | kChecksumFlag | kSnapshotFlag | kReplyFlag |
                        (header.IsReply() ? kRefusalFlag : 0))) != 0) {
    return absl::InvalidArgumentError(fmt::format("frame has an unknown type={}, status={} or flags={:#x}",
                                                  static_cast<int>(header.type),
                                                  static_cast<int>(header.status), header.flags));
  }
  const uint64_t max_payload_size = header.IsReply() ? kMaxReplyPayloadSize : kMaxDataLength;
  if (header.payload_size > max_payload_size) {
    return absl::InvalidArgumentError(
        fmt::format("frame payload_size={} exceeds {}", header.payload_size, max_payload_size));
  }
  return header.IsReply() ? absl::OkStatus() : ValidateRequestRange(header);
}

absl::Status GetReplyStatus(const Frame& reply) {
  if (reply.header.status == FrameStatus::kOk) return absl::OkStatus();
  const std::string message = GetErrorMessage(reply.payload);
  const bool is_refusal = (reply.header.flags & kRefusalFlag) != 0;
  switch (reply.header.status) {
    case FrameStatus::kNoSpace:
      return SetRefusal(absl::ResourceExhaustedError(message), is_refusal);
    case FrameStatus::kDamaged:
      return absl::DataLossError("the range has damaged sectors");
    case FrameStatus::kFenced:
      return absl::AbortedError("the replica has a newer stream");
    case FrameStatus::kNotFound:
      return absl::NotFoundError(message);
    case FrameStatus::kUnavailable:
      return absl::UnavailableError(message);
    case FrameStatus::kInvalidRequest:
      return absl::InvalidArgumentError(message);
    case FrameStatus::kUnsupportedVersion:
      return absl::UnimplementedError(message);
    case FrameStatus::kAccessDenied:
      return absl::PermissionDeniedError("the server does not accept this host's grant");
    default:
      return SetRefusal(absl::InternalError(message), is_refusal);
  }
}

}  // namespace sidewinder
