#include "frontend/nbd/request.h"

#include <fmt/core.h>

#include "base/block_device.h"
#include "base/status_macros.h"

namespace sidewinder::nbd {
namespace {

constexpr size_t kMaxExtentCount = 8192;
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
                    size_t remaining_size) {
  const struct {
    ChunkHeader header;
    Prefix prefix;
  } start{{.type = type, .cookie = request.cookie, .length = sizeof(prefix) + remaining_size}, prefix};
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

absl::Status ValidateRequest(const Request& request, uint64_t device_size, bool has_allocation_context) {
  SW_RETURN_IF_ERROR(ValidateFlags(request));
  const auto [offset, length] = request.range;
  if (!request.range.FitsIn(device_size)) {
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
  if (request.command == Command::kBlockStatus && (!has_allocation_context || length == 0)) {
    return absl::InvalidArgumentError("block status requires the base:allocation context and length > 0");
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

uint64_t SendBlockStatusReply(Connection& connection, const Request& request,
                              const std::vector<ByteRange>& allocated_ranges) {
  const size_t max_extent_count = (request.flags & kRequestOneFlag) != 0 ? 1 : kMaxExtentCount;
  std::vector<ExtentDescriptor> extents;
  uint64_t offset = request.range.offset;
  const auto append_extent = [&](uint64_t end_offset, uint32_t state) {
    if (end_offset <= offset || extents.size() == max_extent_count) return;
    extents.push_back({.length = end_offset - std::exchange(offset, end_offset), .state = state});
  };
  for (const ByteRange range : allocated_ranges) {
    append_extent(range.offset, kHoleAndZeroState);
    append_extent(range.end(), 0);
  }
  append_extent(request.range.end(), kHoleAndZeroState);

  const size_t size = extents.size() * sizeof(ExtentDescriptor);
  SendChunkStart(connection, request, ChunkType::kBlockStatus, Be32(kAllocationContextId), size);
  connection.SendCopy({reinterpret_cast<const uint8_t*>(extents.data()), size});
  return offset - request.range.offset;
}

}  // namespace sidewinder::nbd
