#include "bench/load/nbd_reply_parser.h"

#include <fmt/format.h>

#include "base/status_macros.h"

namespace sidewinder {
namespace {

constexpr uint16_t kDoneFlag = 1;
constexpr nbd::ChunkType kOffsetHoleChunk{2};

struct HoleChunk {
  nbd::Be64 offset;
  nbd::Be32 length;
};

bool IsErrorChunk(nbd::ChunkType type) { return (static_cast<uint16_t>(type) & 0x8000) != 0; }

template <typename Value>
Value LoadPrefix(std::span<const uint8_t> bytes) {
  Value value;
  std::ranges::copy(bytes.first(sizeof(value)), nbd::AsWritableBytes(value).begin());
  return value;
}

}  // namespace

void NbdReplyParser::VisitRequests(absl::FunctionRef<void(const LoadRequest&)> visit) const {
  for (const auto& [cookie, command] : commands_) visit(command.request);
}

absl::Status NbdReplyParser::Parse(std::span<const uint8_t> bytes, VolumeClient::CompletionHandler handler) {
  while (assembler_.FillMessage(bytes, field_bytes_)) {
    const uint64_t cookie = header_.cookie;
    const auto entry = commands_.find(cookie);
    if (entry == commands_.end())
      return absl::DataLossError(fmt::format("a reply has unknown cookie={}", cookie));
    switch (field_) {
      case Field::kHeader:
        SW_RETURN_IF_ERROR(HandleHeader(entry->second));
        break;
      case Field::kChunkLength:
        SW_RETURN_IF_ERROR(HandleChunkLength());
        break;
      case Field::kChunkPrefix:
        SW_RETURN_IF_ERROR(HandleChunkPrefix(entry->second));
        break;
      case Field::kPayload:
        HandlePayload(entry->second, handler);
    }
  }
  return absl::OkStatus();
}

absl::Status NbdReplyParser::HandleHeader(Command& command) {
  const uint32_t magic = header_.magic;
  if (magic == nbd::ChunkHeader().magic) {
    ExpectField(Field::kChunkLength, nbd::AsWritableBytes(header_.length));
    return absl::OkStatus();
  }
  if (magic != nbd::kSimpleReplyMagic)
    return absl::DataLossError(fmt::format("a reply has magic={:#x}", magic));
  const nbd::Error error = LoadPrefix<nbd::SimpleReply>(nbd::AsBytes(header_)).error;
  command.error_number = static_cast<int>(error);  // NBD's error values are those of Linux.
  header_.flags = kDoneFlag;
  std::span<uint8_t> data;
  if (command.request.IsRead() && command.error_number == 0) {
    SW_ASSIGN_OR_RETURN(data, ReserveReadData(command, command.request.range));
  }
  ExpectField(Field::kPayload, data);
  return absl::OkStatus();
}

absl::Status NbdReplyParser::HandleChunkLength() {
  constexpr uint32_t kMaxErrorLength = 8 * kKiB;
  const nbd::ChunkType type = header_.type;
  const uint32_t length = header_.length;
  const bool is_valid =
      (type == nbd::ChunkType::kNone && length == 0) ||
      (type == nbd::ChunkType::kOffsetData && length > sizeof(nbd::Be64)) ||
      (type == kOffsetHoleChunk && length == sizeof(HoleChunk)) ||
      (IsErrorChunk(type) && length >= sizeof(nbd::ErrorPrefix) && length <= kMaxErrorLength);
  if (!is_valid) {
    return absl::DataLossError(
        fmt::format("a reply chunk has type={} and length={}", static_cast<uint16_t>(type), length));
  }
  chunk_prefix_.resize(type == nbd::ChunkType::kOffsetData ? sizeof(nbd::Be64) : length);
  ExpectField(Field::kChunkPrefix, chunk_prefix_);
  return absl::OkStatus();
}

absl::Status NbdReplyParser::HandleChunkPrefix(Command& command) {
  std::span<uint8_t> data;
  if (header_.type == nbd::ChunkType::kOffsetData) {
    const ByteRange range{LoadPrefix<nbd::Be64>(chunk_prefix_), header_.length - chunk_prefix_.size()};
    SW_ASSIGN_OR_RETURN(data, ReserveReadData(command, range));
  } else if (header_.type == kOffsetHoleChunk) {
    const auto hole = LoadPrefix<HoleChunk>(chunk_prefix_);
    SW_RETURN_IF_ERROR(ReserveReadData(command, {hole.offset, hole.length}).status());
  } else if (IsErrorChunk(header_.type)) {
    const nbd::Error error = LoadPrefix<nbd::ErrorPrefix>(chunk_prefix_).error;
    command.error_number = error == nbd::Error::kNone ? EPROTO : static_cast<int>(error);
  }
  ExpectField(Field::kPayload, data);
  return absl::OkStatus();
}

void NbdReplyParser::HandlePayload(Command& command, VolumeClient::CompletionHandler handler) {
  ExpectField(Field::kHeader, nbd::AsWritableBytes(header_).first(sizeof(nbd::SimpleReply)));
  if ((header_.flags & kDoneFlag) == 0) return;
  const bool is_incomplete =
      command.request.IsRead() && command.received_size != command.request.range.length;
  if (command.error_number == 0 && is_incomplete) command.error_number = EPROTO;
  handler(command.request, command.error_number, command.sectors);
  commands_.erase(uint64_t{header_.cookie});
}

void NbdReplyParser::ExpectField(Field field, std::span<uint8_t> destination) {
  field_ = field;
  field_bytes_ = destination;
}

absl::StatusOr<std::span<uint8_t>> NbdReplyParser::ReserveReadData(Command& command, ByteRange range) {
  const LoadRequest& request = command.request;
  const ByteRange part{range.offset - request.range.offset, range.length};
  if (!request.IsRead() || !part.FitsIn(request.range.length)) {
    return absl::DataLossError(fmt::format("a reply has data at offset={} length={} outside its request",
                                           range.offset, range.length));
  }
  command.sectors.resize(request.sector_count());
  command.received_size += part.length;
  return std::span(reinterpret_cast<uint8_t*>(command.sectors.data()) + part.offset, part.length);
}

}  // namespace sidewinder
