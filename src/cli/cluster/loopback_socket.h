#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "absl/status/statusor.h"
#include "runtime/file_descriptor.h"

// Blocking IPv4 sockets between the processes of a local cluster.
namespace sidewinder {

absl::StatusOr<FileDescriptor> BindTcpSocket(const std::string& ip_address, uint16_t port);

// Fails after 1 s without an answer.
absl::StatusOr<FileDescriptor> ConnectTcpSocket(const std::string& ip_address, uint16_t port);

// Returns the inode of the socket at the other end of `connection`, unless that end is closed.
std::optional<uint32_t> FindPeerSocketInode(const FileDescriptor& connection);

}  // namespace sidewinder
