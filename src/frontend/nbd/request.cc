#include "frontend/nbd/request.h"

#include <fmt/core.h>

#include "base/block_device.h"
#include "base/status_macros.h"

namespace sidewinder::nbd {
namespace {

constexpr size_t kMaxMessageLength = 256;

absl::Status ValidateFlags(const Request& request) {
  uint16_t allowed_flags = kFuaFlag;
  switch (request.command) {
    case Command::kRead:
      if (request.has_structured_reply) allowed_flags |= kDontFragmentFlag;
      break;
    case Command::kWriteZeroes:
      allowed_flags |= kNoHoleFlag | kFastZeroFlag;
      break;
    case Command::kBlockStatus:
      allowed_flags |= kRequestOneFlag;
      break;
    case Command::kWrite:
    case Command::kFlush:
    case Command::kTrim:
      break;
    default:
      return absl::InvalidArgumentError(
          fmt::format("command={} is not supported", static_cast<uint16_t>(request.command)));
  }
  if ((request.flags & ~allowed_flags) == 0) return absl::OkStatus();
  return absl::InvalidArgumentError(fmt::format("flags={:#x} are invalid for this command", request.flags));
}

Error GetError(const absl::Status& status) {
  switch (status.code()) {
    case absl::StatusCode::kOk:
      return Error::kNone;
    case absl::StatusCode::kInvalidArgument:
      return Error::kInvalid;
    case absl::StatusCode::kResourceExhausted:
      return Error::kNoSpace;
    case absl::StatusCode::kPermissionDenied:
      return Error::kPermission;
    case absl::StatusCode::kAborted:
      return Error::kShutdown;
    default:
      return Error::kIo;
  }
}

// The caller sends `remaining_size` more bytes.
template <typename Prefix>
void SendChunkStart(Connection& connection, const Request& request, ChunkType type, Prefix prefix,
                    size_t remaining_size, uint16_t flags = kDoneFlag) {
  const struct {
    ChunkHeader header;
    Prefix prefix;
  } start{{.flags = flags, .type = type, .cookie = request.cookie, .length = sizeof(prefix) + remaining_size},
          prefix};
  connection.SendCopy(AsBytes(start));
}

}  // namespace

Request DecodeRequest(const RequestHeader& header, bool has_structured_replies) {
  const Command command = header.command;
  // Replies that never have a payload stay simple, which the protocol allows.
  const bool has_reply_payload = command == Command::kRead || command == Command::kBlockStatus;
  return {.command = command,
          .flags = header.flags,
          .has_structured_reply = has_structured_replies && has_reply_payload,
          .cookie = header.cookie,
          .range = {header.offset, header.length}};
}

absl::Status ValidateRequest(const Request& request, const BlockDevice& device, ContextSelection contexts) {
  SW_RETURN_IF_ERROR(ValidateFlags(request));
  const auto [offset, length] = request.range;
  if (const uint64_t device_size = device.GetSize(); !request.range.FitsIn(device_size)) {
    const bool is_write = request.command == Command::kWrite || request.command == Command::kWriteZeroes;
    return {is_write ? absl::StatusCode::kResourceExhausted : absl::StatusCode::kInvalidArgument,
            fmt::format("offset={} length={} exceeds size={}", offset, length, device_size)};
  }
  if (!request.range.IsAligned(kSectorSize)) {
    return absl::InvalidArgumentError(
        fmt::format("offset={} and length={} must be multiples of {}", offset, length, kSectorSize));
  }
  if (GetBufferSize(request) > BlockDevice::kMaxTransferSize) {
    return absl::InvalidArgumentError(
        fmt::format("length={} exceeds {}", length, BlockDevice::kMaxTransferSize));
  }
  if (request.command == Command::kBlockStatus && (contexts.IsEmpty() || length == 0)) {
    return absl::InvalidArgumentError("block status requires a metadata context and length > 0");
  }
  return absl::OkStatus();
}

uint64_t GetBufferSize(const Request& request) {
  if (request.command == Command::kRead || request.command == Command::kWrite) return request.range.length;
  return request.command == Command::kBlockStatus ? kMaxExtentCount * sizeof(ExtentDescriptor) : 0;
}

void SendStatusReply(Connection& connection, const Request& request, const absl::Status& status) {
  if (!request.has_structured_reply) {
    connection.SendCopy(AsBytes(SimpleReply{.error = GetError(status), .cookie = request.cookie}));
  } else if (status.ok()) {
    connection.SendCopy(AsBytes(ChunkHeader{.type = ChunkType::kNone, .cookie = request.cookie}));
  } else {
    const std::string message(status.message().substr(0, kMaxMessageLength));
    SendChunkStart(connection, request, ChunkType::kError,
                   ErrorPrefix{.error = GetError(status), .message_length = message.size()}, message.size());
    if (!message.empty()) connection.SendCopy(AsBytes(message));
  }
}

void SendReadReply(Connection& connection, const Request& request, BufferList data) {
  if (request.has_structured_reply) {
    SendChunkStart(connection, request, ChunkType::kOffsetData, Be64(request.range.offset),
                   request.range.length);
  } else {
    connection.SendCopy(AsBytes(SimpleReply{.cookie = request.cookie}));
  }
  for (Buffer& buffer : data) connection.Send(std::move(buffer));
}

uint64_t SendBlockStatusReply(Connection& connection, const Request& request, ContextSelection contexts,
                              BlockStatus status) {
  const size_t max_count = (request.flags & kRequestOneFlag) != 0
                               ? 1
                               : kMaxExtentCount / (contexts.has_allocation + contexts.has_dirty_bitmap);
  uint64_t described_length = request.range.length;
  const auto send_chunk = [&](uint32_t context_id, const std::vector<ExtentDescriptor>& extents,
                              uint16_t flags) {
    const size_t size = extents.size() * sizeof(ExtentDescriptor);
    SendChunkStart(connection, request, ChunkType::kBlockStatus, Be32(context_id), size, flags);
    connection.SendCopy({reinterpret_cast<const uint8_t*>(extents.data()), size});
    uint64_t length = 0;
    for (const ExtentDescriptor& extent : extents) length += extent.length;
    described_length = std::min(described_length, length);
  };
  if (contexts.has_dirty_bitmap) {
    send_chunk(kDirtyBitmapContextId, DescribeDirtyBitmap(status, request.range, max_count),
               contexts.has_allocation ? 0 : kDoneFlag);
  }
  if (!contexts.is_changes_export) status.changed_ranges = {request.range};
  if (contexts.has_allocation)
    send_chunk(kAllocationContextId, DescribeAllocation(status, request.range, max_count), kDoneFlag);
  return described_length;
}

}  // namespace sidewinder::nbd
