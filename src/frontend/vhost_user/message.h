#pragma once

#include <cstring>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/time.h"
#include "base/types.h"
#include "frontend/vhost_user/vhost_user_protocol.h"
#include "runtime/file_descriptor.h"

namespace sidewinder::vhost_user {

inline constexpr size_t kMaxPayloadSize = 512;

struct Message {
  // Returns the next value, and fails if there is none.
  template <typename Value>
  absl::StatusOr<Value> PeekValue() const {
    if (payload.size() < sizeof(Value)) return absl::InvalidArgumentError("the payload is too short");
    Value value;
    std::memcpy(&value, payload.data(), sizeof(value));
    return value;
  }
  // Both also remove the value from the message.
  template <typename Value>
  absl::StatusOr<Value> TakeValue() {
    absl::StatusOr<Value> value = PeekValue<Value>();
    payload.erase(0, sizeof(Value));
    return value;
  }
  absl::StatusOr<FileDescriptor> TakeDescriptor();
  std::vector<int> ListDescriptors() const;

  MessageType type{};
  std::string payload;
  std::vector<FileDescriptor> descriptors;
  bool needs_reply = false;
};

template <typename Value>
std::string EncodeValue(const Value& value) {
  return {reinterpret_cast<const char*>(&value), sizeof(value)};
}

// Returns `status`, with `type` in its text if it is an error.
absl::Status AddMessageType(MessageType type, const absl::Status& status);

// Returns whether `socket` has one of the poll(2) `events`, or an error, within `timeout`.
bool HasEvent(const FileDescriptor& socket, int16_t events, Duration timeout = 0ns);

// Never blocks. Fails if the socket is full, which only a peer that has stopped reading can cause.
absl::Status SendMessage(const FileDescriptor& socket, MessageType type, uint32_t flags,
                         const std::string& payload, std::span<const int> descriptors = {});

// Assembles messages from a non-blocking socket.
class MessageReader {
 public:
  // Returns nothing while the next message is incomplete, and Unavailable once the peer has closed the
  // socket.
  absl::StatusOr<std::optional<Message>> ReadMessage(const FileDescriptor& socket);

 private:
  // Returns true once `bytes_` holds at least `size` bytes.
  absl::StatusOr<bool> FillBuffer(const FileDescriptor& socket, size_t size);

  std::string bytes_;
  std::vector<FileDescriptor> descriptors_;
};

}  // namespace sidewinder::vhost_user
