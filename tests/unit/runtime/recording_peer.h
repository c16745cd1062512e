#pragma once

#include <random>
#include <string>

#include "base/network.h"

namespace sidewinder {

// One end of a connection that records what it receives.
struct RecordingPeer final : Connection::Receiver {
  explicit RecordingPeer(std::unique_ptr<Connection> new_connection) : connection(std::move(new_connection)) {
    connection->SetReceiver(this);
  }

  void HandleBytes(std::span<const uint8_t> bytes) override {
    received.append(reinterpret_cast<const char*>(bytes.data()), bytes.size());
    if (receive_hook) receive_hook();
  }
  void HandleSendProgress() override { ++send_progress_count; }
  void HandleClose(absl::Status reason) override { close_reason = std::move(reason); }

  void Send(std::string_view text) const { connection->SendCopy(ToBytes(text)); }

  // Sends at least `byte_count` random bytes in parts of random sizes, and returns them.
  std::string SendRandomBytes(size_t byte_count, uint32_t seed) const {
    std::mt19937 random(seed);
    std::string sent;
    while (sent.size() < byte_count) {
      std::string part(random() % (2U << (random() % 19)), '\0');
      for (char& byte : part) byte = static_cast<char>(random());
      random() % 2 == 0 ? Send(part) : connection->Send(Buffer::CopyFrom(ToBytes(part)));
      sent += part;
    }
    return sent;
  }

  bool IsClosed() const { return !close_reason.ok(); }

  static std::span<const uint8_t> ToBytes(std::string_view text) {
    return {reinterpret_cast<const uint8_t*>(text.data()), text.size()};
  }

  std::unique_ptr<Connection> connection;
  std::string received;
  Task receive_hook;
  int send_progress_count = 0;
  absl::Status close_reason;
};

}  // namespace sidewinder
