#pragma once

#include <string>

#include "base/block_device.h"
#include "base/event_loop.h"
#include "frontend/vhost_user/guest_memory.h"
#include "frontend/vhost_user/virtio.h"

namespace sidewinder::vhost_user {

// Validates virtio-blk requests and runs them on a BlockDevice. Outlives connections, so that the requests of
// a closed connection still count against its bounds.
class VirtioBlockDevice {
 public:
  static constexpr uint16_t kMaxQueueCount = 256;
  // Without VIRTIO_BLK_F_FLUSH the guest knows that writes are durable, and sends no flushes.
  static constexpr uint64_t kFeatures = 1ULL << VIRTIO_BLK_F_SIZE_MAX | 1ULL << VIRTIO_BLK_F_SEG_MAX |
                                        1ULL << VIRTIO_BLK_F_BLK_SIZE | 1ULL << VIRTIO_BLK_F_TOPOLOGY |
                                        1ULL << VIRTIO_BLK_F_MQ | 1ULL << VIRTIO_BLK_F_DISCARD |
                                        1ULL << VIRTIO_BLK_F_WRITE_ZEROES;

  using PartCallback = absl::AnyInvocable<void(const absl::StatusOr<BufferList>& result, bool has_next_part)>;

  // `resume_callback` runs when CanStartRequest may have become true again.
  VirtioBlockDevice(EventLoop& loop, BlockDevice& device, std::string serial, Task resume_callback);

  static absl::Status CheckQueueIndex(uint32_t queue_index);
  virtio_blk_config GetConfig() const;

  bool CanStartRequest();
  // Call it at the end of each connection.
  void CancelHeldRequests() { device_.CancelClientRequests(this); }

  // Copies `input` before it returns, and never accesses its `memory` afterwards. `output_size` excludes the
  // status byte. `callback` receives at most `output_size` bytes, or Unimplemented for an unsupported
  // request. Firmware ignores the advertised sizes, so a read or write may need several calls, each with the
  // whole `input` and the next `part_index`.
  void StartRequest(const GuestMemory& memory, GuestBuffer& input, uint64_t output_size, uint64_t part_index,
                    PartCallback callback);

 private:
  struct Command {
    uint32_t type;
    ByteRange range;
    bool has_next_part = false;
  };

  absl::StatusOr<Command> ParseCommand(GuestBuffer& input, uint64_t output_size, uint64_t part_index) const;
  absl::StatusOr<Command> SelectPart(uint32_t type, uint64_t sector, uint64_t length,
                                     uint64_t part_index) const;
  absl::StatusOr<Command> ValidateRange(uint32_t type, uint64_t sector, uint64_t length,
                                        uint64_t max_length) const;
  void ReleaseRequest(uint64_t byte_count);

  EventLoop& loop_;
  BlockDevice& device_;
  const Buffer serial_;
  Task resume_callback_;
  size_t request_count_ = 0;
  uint64_t byte_count_ = 0;
  bool has_refused_request_ = false;
  CallbackScope scope_;
};

}  // namespace sidewinder::vhost_user
