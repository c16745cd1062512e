#include "cli/cluster/loopback_socket.h"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>

namespace sidewinder {
namespace {

sockaddr_in MakeSocketAddress(const std::string& ip_address, uint16_t port) {
  return {.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {inet_addr(ip_address.c_str())}};
}

void SetSendTimeout(const FileDescriptor& connection, timeval timeout) {
  setsockopt(connection.get(), SOL_SOCKET, SO_SNDTIMEO, &timeout, sizeof(timeout));
}

}  // namespace

absl::StatusOr<FileDescriptor> BindTcpSocket(const std::string& ip_address, uint16_t port) {
  FileDescriptor listener(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const sockaddr_in address = MakeSocketAddress(ip_address, port);
  const int enabled = 1;
  if (setsockopt(listener.get(), SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled)) != 0 ||
      bind(listener.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0) {
    return absl::ErrnoToStatus(errno, fmt::format("cannot bind {}:{}", ip_address, port));
  }
  return listener;
}

absl::StatusOr<FileDescriptor> ConnectTcpSocket(const std::string& ip_address, uint16_t port) {
  FileDescriptor connection(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const sockaddr_in address = MakeSocketAddress(ip_address, port);
  SetSendTimeout(connection, {.tv_sec = 1});
  if (connect(connection.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0) {
    return absl::ErrnoToStatus(errno, fmt::format("cannot connect to {}:{}", ip_address, port));
  }
  SetSendTimeout(connection, {});
  return connection;
}

std::optional<uint32_t> FindPeerSocketInode(const FileDescriptor& connection) {
  sockaddr_in local{};
  sockaddr_in peer{};
  socklen_t length = sizeof(sockaddr_in);
  if (getsockname(connection.get(), reinterpret_cast<sockaddr*>(&local), &length) != 0 ||
      getpeername(connection.get(), reinterpret_cast<sockaddr*>(&peer), &length) != 0) {
    return std::nullopt;
  }
  const struct {
    nlmsghdr header;
    inet_diag_req_v2 body;
  } request = {
      {.nlmsg_len = sizeof(request), .nlmsg_type = SOCK_DIAG_BY_FAMILY, .nlmsg_flags = NLM_F_REQUEST},
      {.sdiag_family = AF_INET,
       .sdiag_protocol = IPPROTO_TCP,
       .id = {.idiag_sport = peer.sin_port,
              .idiag_dport = local.sin_port,
              .idiag_src = {peer.sin_addr.s_addr},
              .idiag_dst = {local.sin_addr.s_addr},
              .idiag_cookie = {INET_DIAG_NOCOOKIE, INET_DIAG_NOCOOKIE}}}};
  struct {
    nlmsghdr header;
    inet_diag_msg body;
  } reply = {};
  const FileDescriptor netlink(socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG));
  if (send(netlink.get(), &request, sizeof(request), 0) < 0 ||
      recv(netlink.get(), &reply, sizeof(reply), 0) < 0 || reply.header.nlmsg_type != SOCK_DIAG_BY_FAMILY ||
      reply.body.idiag_inode == 0) {
    return std::nullopt;
  }
  return reply.body.idiag_inode;
}

}  // namespace sidewinder
