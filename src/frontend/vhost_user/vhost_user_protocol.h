#pragma once

// The messages of the vhost-user protocol (QEMU's docs/interop/vhost-user.rst), in native byte order.

#include <cstdint>

namespace sidewinder::vhost_user {

enum class MessageType : uint32_t {
  kGetFeatures = 1,
  kSetFeatures = 2,
  kSetOwner = 3,
  kResetOwner = 4,
  kSetMemoryTable = 5,
  kSetLogBase = 6,
  kSetQueueSize = 8,
  kSetQueueAddresses = 9,
  kSetQueueBase = 10,
  kGetQueueBase = 11,  // Also stops the queue.
  kSetQueueKick = 12,  // Also starts the queue.
  kSetQueueCall = 13,
  kSetQueueError = 14,
  kGetProtocolFeatures = 15,
  kSetProtocolFeatures = 16,
  kGetQueueCount = 17,
  kSetQueueEnabled = 18,
  kSetBackendSocket = 21,
  kGetConfig = 24,
  kGetInflightRegion = 31,
  kSetInflightRegion = 32,
  kGetMaxMemorySlots = 36,
  kAddMemoryRegion = 37,
  kRemoveMemoryRegion = 38,

  kBackendConfigChange = 2,  // On the back-end socket.

  // Not part of the specification. Only a Proxy sends these, to its daemon.
  kProxyConnect = 1 << 16,  // First on the private socket. Carries the front end's socket.
  kProxyState,              // Precedes the replayed settings; see proxy_protocol.h.
  kProxyStop,               // The proxy has answered a stop of the device.
  kProxyBusy,               // The proxy is about to read from the front end's socket.
  kProxyIdle,               // The proxy has forwarded everything that it has read, and every reply.
  kProxyError,              // The payload is the reason for which the proxy ends the connection.
};

inline constexpr uint32_t kVersion = 1;
inline constexpr uint32_t kVersionMask = 3;
inline constexpr uint32_t kReplyFlag = 4;
inline constexpr uint32_t kNeedReplyFlag = 8;

// Negotiated together with the virtio features.
inline constexpr uint64_t kLogAllFeature = 1ULL << 26;
inline constexpr uint64_t kProtocolFeaturesFeature = 1ULL << 30;

inline constexpr uint64_t kMultiQueueProtocolFeature = 1ULL << 0;
inline constexpr uint64_t kLogProtocolFeature = 1ULL << 1;
inline constexpr uint64_t kReplyAckProtocolFeature = 1ULL << 3;
inline constexpr uint64_t kBackendSocketProtocolFeature = 1ULL << 5;
inline constexpr uint64_t kConfigProtocolFeature = 1ULL << 9;
inline constexpr uint64_t kInflightProtocolFeature = 1ULL << 12;
inline constexpr uint64_t kMemorySlotsProtocolFeature = 1ULL << 15;

inline constexpr uint32_t kMaxMemoryRegionCount = 8;  // In one kSetMemoryTable.
inline constexpr uint64_t kQueueIndexMask = 0xff;     // In kSetQueueKick, kSetQueueCall and kSetQueueError.

struct MessageHeader {
  MessageType type;
  uint32_t flags;
  uint32_t payload_size;
};

// kSetMemoryTable carries a 32-bit count, padding, and that many regions.
struct MemoryTableHeader {
  uint32_t region_count;
  uint32_t padding;
};

struct MemoryRegion {
  // Identifies the region that kRemoveMemoryRegion names.
  bool HasSameRange(const MemoryRegion& other) const {
    return guest_address == other.guest_address && size == other.size &&
           frontend_address == other.frontend_address;
  }

  uint64_t guest_address;
  uint64_t size;
  uint64_t frontend_address;
  uint64_t file_offset;
};

// The payload of kAddMemoryRegion and kRemoveMemoryRegion.
struct SingleMemoryRegion {
  uint64_t padding;
  MemoryRegion region;
};

struct QueueValue {
  uint32_t queue_index;
  uint32_t value;
};

struct QueueAddresses {
  static constexpr uint32_t kLogUsedRingFlag = 1;

  uint32_t queue_index;
  uint32_t flags;
  uint64_t descriptor_table;  // These three are virtual addresses of the front end.
  uint64_t used_ring;
  uint64_t available_ring;
  uint64_t used_ring_guest_address;
};

struct FileRegion {
  uint64_t size;
  uint64_t offset;
};

struct InflightRegion {
  FileRegion file_region;
  uint16_t queue_count;
  uint16_t queue_size;
  uint32_t padding;
};

// `size` bytes of the device's configuration space follow.
struct ConfigHeader {
  uint32_t offset;
  uint32_t size;
  uint32_t flags;
};

}  // namespace sidewinder::vhost_user
