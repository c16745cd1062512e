#include "frontend/vhost_user/stateless_replies.h"

#include <fmt/format.h>

#include "base/status_macros.h"
#include "frontend/vhost_user/virtio_block_device.h"
#include "frontend/vhost_user/virtqueue.h"

namespace sidewinder::vhost_user {
namespace {

// A connection outlives the daemon that negotiated these, so removing one requires a new kProxyVersion.
constexpr uint64_t kFeatures = VirtioBlockDevice::kFeatures | 1ULL << VIRTIO_F_VERSION_1 |
                               1ULL << VIRTIO_RING_F_INDIRECT_DESC | 1ULL << VIRTIO_RING_F_EVENT_IDX |
                               kLogAllFeature | kProtocolFeaturesFeature;
constexpr uint64_t kProtocolFeatures = kMultiQueueProtocolFeature | kLogProtocolFeature |
                                       kBackendSocketProtocolFeature | kConfigProtocolFeature |
                                       kInflightProtocolFeature | kReplyAckProtocolFeature |
                                       kMemorySlotsProtocolFeature;

}  // namespace

std::optional<std::string> GetCapabilityReply(MessageType type) {
  switch (type) {
    case MessageType::kGetFeatures:
      return EncodeValue(kFeatures);
    case MessageType::kGetProtocolFeatures:
      return EncodeValue(kProtocolFeatures);
    case MessageType::kGetQueueCount:
      return EncodeValue<uint64_t>(VirtioBlockDevice::kMaxQueueCount);
    case MessageType::kGetMaxMemorySlots:
      return EncodeValue(GuestMemory::kMaxRegionCount);
    default:
      return std::nullopt;
  }
}

absl::StatusOr<uint64_t> GetInflightRegionSize(const InflightRegion& region) {
  if (region.queue_count > VirtioBlockDevice::kMaxQueueCount || region.queue_size > Virtqueue::kMaxSize) {
    return absl::InvalidArgumentError(
        fmt::format("queue_count={} or queue_size={} is too large", region.queue_count, region.queue_size));
  }
  return region.queue_count * InflightLog::GetSizePerQueue(region.queue_size);
}

absl::StatusOr<Message> CreateInflightRegionReply(const Message& request) {
  SW_ASSIGN_OR_RETURN(auto region, request.PeekValue<InflightRegion>());
  // Some versions of QEMU 10 let the guest choose a larger queue than the size in this message.
  region.queue_size = Virtqueue::kMaxSize;
  SW_ASSIGN_OR_RETURN(const uint64_t size, GetInflightRegionSize(region));
  SW_ASSIGN_OR_RETURN(FileDescriptor file, CreateSealedMemoryFile(size));
  region.file_region = {.size = size, .offset = 0};
  Message reply{request.type, EncodeValue(region)};
  reply.descriptors.push_back(std::move(file));
  return reply;
}

}  // namespace sidewinder::vhost_user
