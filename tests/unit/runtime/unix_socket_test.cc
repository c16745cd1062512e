#include "runtime/unix_socket.h"

#include <gmock/gmock.h>

#include <fstream>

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
