#pragma once

#include "service/rpc.h"

namespace sidewinder {

// Distinguishes this process from another daemon with the same name. Random, and not 0.
uint64_t GetInstanceId();

// The InstanceService of proto/access.proto.
std::shared_ptr<grpc::Service> CreateInstanceService(const Identity& node);

}  // namespace sidewinder
