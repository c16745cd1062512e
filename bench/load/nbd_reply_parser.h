#pragma once

#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/status/statusor.h"
#include "base/message_assembler.h"
#include "bench/load/volume_client.h"
#include "frontend/nbd/nbd_protocol.h"

namespace sidewinder {

// Holds the requests that were sent on one NBD connection, and matches simple and structured replies to them.
class NbdReplyParser {
 public:
  NbdReplyParser() = default;
  NbdReplyParser(const NbdReplyParser&) = delete;

  void AddRequest(uint64_t cookie, LoadRequest request) { commands_[cookie].request = std::move(request); }
  size_t CountRequests() const { return commands_.size(); }
  void VisitRequests(absl::FunctionRef<void(const LoadRequest&)> visit) const;

  // Consumes the next `bytes` of the stream. A read whose reply omits data completes with EPROTO. Fails if
  // the stream is malformed, and must not be called again then.
  absl::Status Parse(std::span<const uint8_t> bytes, VolumeClient::CompletionHandler handler);

 private:
  // A simple reply has the size of a chunk header without its length.
  enum class Field { kHeader, kChunkLength, kChunkPrefix, kPayload };

  struct Command {
    LoadRequest request;
    std::vector<Sector> sectors;  // Allocated when the reply starts.
    uint64_t received_size = 0;   // With holes.
    int error_number = 0;
  };

  // Each handles a complete field and selects the next.
  absl::Status HandleHeader(Command& command);
  absl::Status HandleChunkLength();
  absl::Status HandleChunkPrefix(Command& command);
  void HandlePayload(Command& command, VolumeClient::CompletionHandler handler);

  void ExpectField(Field field, std::span<uint8_t> destination);
  // Returns the memory for `range` of the volume.
  static absl::StatusOr<std::span<uint8_t>> ReserveReadData(Command& command, ByteRange range);

  absl::flat_hash_map<uint64_t, Command> commands_;  // By cookie.
  nbd::ChunkHeader header_;
  std::vector<uint8_t> chunk_prefix_;  // All of a chunk's payload except read data.
  Field field_ = Field::kHeader;
  std::span<uint8_t> field_bytes_ = nbd::AsWritableBytes(header_).first(sizeof(nbd::SimpleReply));
  MessageAssembler assembler_;
};

}  // namespace sidewinder
