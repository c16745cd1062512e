#pragma once

#include <optional>

#include "frontend/vhost_user/message.h"

// The replies that depend on no connection and no volume, so the daemon and its proxy give the same ones.
namespace sidewinder::vhost_user {

// Returns the payload of the reply if `type` asks for a feature set or a limit.
std::optional<std::string> GetCapabilityReply(MessageType type);

absl::StatusOr<uint64_t> GetInflightRegionSize(const InflightRegion& region);
// Returns the reply to the kGetInflightRegion in `request`, with a new zero-filled file.
absl::StatusOr<Message> CreateInflightRegionReply(const Message& request);

}  // namespace sidewinder::vhost_user
