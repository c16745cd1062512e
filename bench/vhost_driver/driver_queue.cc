#include "bench/vhost_driver/driver_queue.h"

#include <poll.h>
#include <sys/eventfd.h>

#include <atomic>

#include "base/check.h"

namespace sidewinder::vhost_user {

DriverQueue::DriverQueue(std::span<uint8_t> memory, uint64_t guest_address)
    : memory_(memory),
      guest_address_(guest_address),
      kick_event_(eventfd(0, EFD_NONBLOCK)),
      call_event_(eventfd(0, EFD_NONBLOCK)) {}

std::span<uint8_t> DriverQueue::GetData(uint16_t slot) const {
  const size_t slot_size = (memory_.size() - sizeof(Layout)) / kSlotCount;
  return memory_.subspan(sizeof(Layout) + slot * slot_size, slot_size);
}

uint64_t DriverQueue::GetGuestAddress(const void* pointer) const {
  return guest_address_ + (static_cast<const uint8_t*>(pointer) - memory_.data());
}

void DriverQueue::AddRequest(uint16_t slot, uint32_t type, uint64_t sector, uint32_t data_size) {
  AddRequest(slot, type, sector, {reinterpret_cast<const std::byte*>(GetData(slot).data()), data_size});
}

void DriverQueue::AddRequest(uint16_t slot, uint32_t type, uint64_t sector, std::span<const std::byte> data) {
  const bool is_output = type == VIRTIO_BLK_T_IN || type == VIRTIO_BLK_T_GET_ID;
  const uint16_t data_flags = VRING_DESC_F_NEXT | (is_output ? VRING_DESC_F_WRITE : 0);
  Layout::Request& request = layout().requests[slot];
  request = {
      .descriptors = {{GetGuestAddress(&request.header), sizeof(request.header), VRING_DESC_F_NEXT, 1},
                      {GetGuestAddress(data.data()), static_cast<uint32_t>(data.size()), data_flags, 2},
                      {GetGuestAddress(&request.status), 1, VRING_DESC_F_WRITE, 0}},
      .header = {.type = type, .sector = sector},
      .status = UINT8_MAX};
  layout().descriptors[slot] = {GetGuestAddress(request.descriptors), sizeof(request.descriptors),
                                VRING_DESC_F_INDIRECT, 0};
  layout().available_ring.elements[available_index_++ % kSlotCount] = slot;
}

void DriverQueue::SubmitRequests() {
  const uint16_t previous_index = std::atomic_ref(layout().available_ring.index).exchange(available_index_);
  if (vring_need_event(std::atomic_ref(layout().used_ring.event_index), available_index_, previous_index) !=
      0)
    eventfd_write(kick_event_.get(), 1);
}

std::optional<DriverQueue::Completion> DriverQueue::TakeCompletion() {
  const std::atomic_ref device_index(layout().used_ring.index);
  if (device_index == used_index_) std::atomic_ref(layout().available_ring.event_index).store(used_index_);
  if (device_index == used_index_) return std::nullopt;
  const uint32_t slot = layout().used_ring.elements[used_index_++ % kSlotCount].id;
  SW_CHECK(slot < kSlotCount);
  return Completion{static_cast<uint16_t>(slot), layout().requests[slot].status};
}

std::optional<DriverQueue::Completion> DriverQueue::WaitForCompletion() {
  constexpr int kTimeoutMilliseconds = 60'000;
  pollfd interrupt{.fd = call_event_.get(), .events = POLLIN};
  std::optional<Completion> completion;
  while (!(completion = TakeCompletion()) && poll(&interrupt, 1, kTimeoutMilliseconds) != 0) {
    eventfd_t interrupt_count = 0;
    eventfd_read(call_event_.get(), &interrupt_count);
  }
  return completion;
}

}  // namespace sidewinder::vhost_user
