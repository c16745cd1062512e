#include "runtime/tcp_socket.h"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>

namespace sidewinder {
namespace {

// A server reports a replica as abandoned only once the connections of its dead host have ended.
TEST(TcpSocketTest, AcceptedConnectionLimitsItsRetransmissions) {
  const FileDescriptor listener = ListenOnTcpAddress("127.0.0.1:0").value();
  SocketAddress address = ParseNumericAddress(fmt::format("127.0.0.1:{}", GetLocalPort(listener)))->front();
  const FileDescriptor client(socket(AF_INET, SOCK_STREAM, 0));
  ASSERT_EQ(connect(client.get(), address.get(), address.length), 0);
  pollfd entry{.fd = listener.get(), .events = POLLIN};
  ASSERT_EQ(poll(&entry, 1, /*timeout=*/10'000), 1);
  const FileDescriptor connection(accept(listener.get(), nullptr, nullptr));
  int timeout_milliseconds = 0;
  socklen_t length = sizeof(timeout_milliseconds);
  ASSERT_EQ(getsockopt(connection.get(), IPPROTO_TCP, TCP_USER_TIMEOUT, &timeout_milliseconds, &length), 0);
  EXPECT_EQ(timeout_milliseconds, 60'000);
}

}  // namespace
}  // namespace sidewinder
