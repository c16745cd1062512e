#pragma once

#include <cstring>
#include <list>
#include <string>

#include "frontend/nbd/nbd_server.h"
#include "tests/simulation/simulated/simulated_network.h"
#include "tests/support/fake_block_device.h"

namespace sidewinder::nbd {

template <typename Message>
std::string Encode(const Message& message) {
  return {reinterpret_cast<const char*>(&message), sizeof(message)};
}

inline std::string EncodeString(const std::string& text) { return Encode(Be32(text.size())) + text; }

inline std::string EncodeOption(Option option, const std::string& data = "") {
  return Encode(OptionHeader{.option = option, .length = data.size()}) + data;
}

inline std::string EncodeContextOption(Option option, const std::string& query) {
  return EncodeOption(option, EncodeString("") + Encode(Be32(1)) + EncodeString(query));
}

inline std::string EncodeGo(const std::string& name) {
  return EncodeOption(Option::kGo, EncodeString(name) + Encode(Be16(0)));
}

// The client end of a simulated connection.
struct TestClient final : Connection::Receiver {
  void HandleBytes(std::span<const uint8_t> bytes) override {
    if (keeps_input) input.append(bytes.begin(), bytes.end());
  }
  void HandleClose(absl::Status /*reason*/) override { is_closed = true; }

  void SendBytes(std::string_view bytes) {
    if (!bytes.empty()) connection->SendCopy(AsBytes(bytes));
  }

  std::string TakeBytes(size_t size) {
    SW_CHECK(size <= input.size());
    return std::exchange(input, input.substr(size)).substr(0, size);
  }

  template <typename Message>
  Message TakeMessage() {
    Message message;
    std::memcpy(AsWritableBytes(message).data(), TakeBytes(sizeof(message)).data(), sizeof(message));
    return message;
  }

  std::unique_ptr<Connection> connection;  // Reset it to hang up.
  std::string undelivered_output;          // What the server finds in the socket after the hangup.
  std::string input;
  bool keeps_input = true;
  bool is_closed = false;
};

// An NBD server named "vol0" over a fake device, in virtual time.
struct TestExport {
  Duration event_duration = 1s;
  void RunEvents() { scheduler.RunFor(event_duration); }

  TestClient& OpenConnection(PeerKind peer_kind = PeerKind::kProcess) {
    TestClient& client = clients.emplace_back();
    auto [client_end, server_end] = network.CreateConnectionPair(loop, loop);
    client.connection = std::move(client_end);
    client.connection->SetReceiver(&client);
    server.AddConnection(
        std::move(server_end),
        [&client] { return client.connection ? std::nullopt : std::optional(client.undelivered_output); },
        process_id, peer_kind);
    return client;
  }

  // Sends the client flags and `options`, and discards the replies.
  TestClient& Negotiate(const std::string& options) {
    TestClient& client = OpenConnection();
    client.SendBytes(Encode(Be32(kFixedNewstyleFlag | kNoZeroesFlag)) + options);
    RunEvents();
    client.input.clear();
    return client;
  }

  TestClient& ConnectSimple() { return Negotiate(EncodeGo("vol0")); }
  TestClient& ConnectStructured() {
    return Negotiate(EncodeOption(Option::kStructuredReply) +
                     EncodeContextOption(Option::kSetMetaContext, "base:allocation") + EncodeGo("vol0"));
  }

  uint64_t process_id = 0;  // Of the next connections.
  Scheduler scheduler;
  SimulatedLoop loop{scheduler};
  SimulatedNetwork network{scheduler, {.split_probability = 0.5}};
  FakeBlockDevice device;
  std::list<TestClient> clients;
  NbdServer server{loop, "vol0", device};
};

}  // namespace sidewinder::nbd
