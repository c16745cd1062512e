#include "runtime/unix_socket.h"

#include <gmock/gmock.h>

#include <fstream>

#include "base/message_assembler.h"
#include "tests/support/temporary_directory.h"
#include "tests/unit/runtime/recording_peer.h"
#include "tests/unit/runtime/test_loop.h"

namespace sidewinder {
namespace {

class UnixSocketTest : public testing::Test {
 protected:
  absl::StatusOr<std::unique_ptr<UnixListener>> Listen(const std::filesystem::path& path) {
    return UnixListener::Listen(*loop_, path, [this](FileDescriptor socket) {
      server_.emplace(CreateSocketConnection(*loop_, std::move(socket)));
    });
  }

  TestLoop loop_;
  TemporaryDirectory directory_;
  const std::filesystem::path path_ = directory_ / "socket";
  std::optional<RecordingPeer> server_;
};

TEST_F(UnixSocketTest, TransfersBytesAndReportsTheClose) {
  const auto listener = Listen(path_).value();
  RecordingPeer client(CreateSocketConnection(*loop_, ConnectUnixSocket(path_).value()));
  const std::string sent = client.SendRandomBytes(4 * kMiB, 1);
  ASSERT_TRUE(loop_.RunUntil([&] { return client.connection->GetUnsentByteCount() == 0; }));
  client.connection.reset();
  ASSERT_TRUE(loop_.RunUntil([&] { return server_ && server_->IsClosed(); }));
  EXPECT_TRUE(server_->received == sent);
}

// Expects messages of one size, and offers their buffer to the connection.
struct MessageReceiver final : Connection::Receiver {
  size_t GetMissingByteCount() const override { return message.size() - assembler.filled_size(); }
  uint8_t* GetMissingByteDestination() override { return message.data() + assembler.filled_size(); }
  void HandleBytes(std::span<const uint8_t> bytes) override {
    if (bytes.data() == GetMissingByteDestination()) uncopied_size += bytes.size();
    while (assembler.FillMessage(bytes, message)) received.append(message.begin(), message.end());
  }
  void HandleClose(absl::Status) override {}

  std::vector<uint8_t> message = std::vector<uint8_t>(kMiB + 28);
  MessageAssembler assembler;
  std::string received;
  size_t uncopied_size = 0;
};

TEST_F(UnixSocketTest, LargeMessagesArriveInTheReceiversBuffer) {
  MessageReceiver receiver;
  std::unique_ptr<Connection> server;
  const auto listener = UnixListener::Listen(*loop_, path_, [&](FileDescriptor socket) {
                          server = CreateSocketConnection(*loop_, std::move(socket));
                          server->SetReceiver(&receiver);
                        }).value();
  const RecordingPeer client(CreateSocketConnection(*loop_, ConnectUnixSocket(path_).value()));
  const size_t size = 3 * receiver.message.size();
  const std::string sent = client.SendRandomBytes(size, 1);
  ASSERT_TRUE(loop_.RunUntil([&] { return receiver.received.size() >= size; }));
  EXPECT_TRUE(sent.starts_with(receiver.received));
  EXPECT_GT(receiver.uncopied_size, size * 3 / 4);
}

TEST_F(UnixSocketTest, SocketFileIsPrivateReplaceableAndRemoved) {
  const auto old_listener = Listen(path_).value();
  auto listener = Listen(path_).value();
  EXPECT_EQ(std::filesystem::status(path_).permissions(), UnixListener::kOwnerOnly);
  listener.reset();
  EXPECT_FALSE(std::filesystem::exists(path_));
}

TEST_F(UnixSocketTest, RefusesARegularFileAndALongPath) {
  std::ofstream(path_) << "data";
  EXPECT_FALSE(Listen(path_).ok());
  EXPECT_EQ(std::filesystem::file_size(path_), 4);
  EXPECT_TRUE(absl::IsInvalidArgument(Listen(directory_ / std::string(108, 'a')).status()));
}

}  // namespace
}  // namespace sidewinder
