#pragma once

#include <memory>

#include "server/disk_pool.h"

namespace grpc {
class Service;
}  // namespace grpc

namespace sidewinder {

// Implements ServerService of proto/server.proto. Both arguments must outlive the result.
std::shared_ptr<grpc::Service> CreateServerRpcService(const ServerConfig& config, DiskPool& disks);

}  // namespace sidewinder
