#pragma once

#include <optional>
#include <span>

#include "frontend/vhost_user/virtio.h"
#include "runtime/file_descriptor.h"

namespace sidewinder::vhost_user {

// The guest side of one virtio-blk queue, with event indexes. Each request uses a slot: one indirect
// descriptor with the same index, and a data buffer.
class DriverQueue {
 public:
  static constexpr uint16_t kSlotCount = 1024;

  // Lies in guest memory, before the data buffers.
  struct alignas(4096) Layout {
    struct Request {
      vring_desc descriptors[3];  // Header, data and status.
      virtio_blk_outhdr header;
      uint8_t status;
    };
    template <typename Element>
    struct alignas(64) Ring {
      uint16_t flags;
      uint16_t index;
      Element elements[kSlotCount];
      uint16_t event_index;  // Of the opposite ring.
    };

    vring_desc descriptors[kSlotCount];
    Ring<uint16_t> available_ring;
    Ring<vring_used_elem> used_ring;
    Request requests[kSlotCount];
  };

  struct Completion {
    uint16_t slot;
    uint8_t status;

    bool operator==(const Completion&) const = default;
  };

  // `memory` is zero-filled and mapped at `guest_address`.
  DriverQueue(std::span<uint8_t> memory, uint64_t guest_address);

  Layout& layout() const { return *reinterpret_cast<Layout*>(memory_.data()); }
  const FileDescriptor& kick_event() const { return kick_event_; }
  const FileDescriptor& call_event() const { return call_event_; }
  std::span<uint8_t> GetData(uint16_t slot) const;
  uint64_t GetGuestAddress(const void* pointer) const;

  // The request uses the first `data_size` bytes of GetData(slot). The device sees it after SubmitRequests.
  void AddRequest(uint16_t slot, uint32_t type, uint64_t sector, uint32_t data_size);
  // `data` can lie anywhere in the driver's guest memory.
  void AddRequest(uint16_t slot, uint32_t type, uint64_t sector, std::span<const std::byte> data);
  void SubmitRequests();

  // If it returns nothing, the device will signal call_event() for its next completion.
  std::optional<Completion> TakeCompletion();
  // Returns nothing if no interrupt arrives for a minute.
  std::optional<Completion> WaitForCompletion();

 private:
  const std::span<uint8_t> memory_;
  const uint64_t guest_address_;
  FileDescriptor kick_event_;
  FileDescriptor call_event_;
  uint16_t available_index_ = 0;
  uint16_t used_index_ = 0;
};

}  // namespace sidewinder::vhost_user
