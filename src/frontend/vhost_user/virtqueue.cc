#include "frontend/vhost_user/virtqueue.h"

#include <fmt/format.h>

#include <array>

#include "base/status_macros.h"

namespace sidewinder::vhost_user {
namespace {

template <typename Field>
Field LoadFromGuest(Field& field) {
  return std::atomic_ref(field).load();
}

vring_desc CopyDescriptor(const volatile vring_desc& descriptor) {
  return {descriptor.addr, descriptor.len, descriptor.flags, descriptor.next};
}

}  // namespace

absl::StatusOr<std::unique_ptr<Virtqueue>> Virtqueue::Create(const GuestContext& guest, uint32_t size,
                                                             const QueueAddresses& addresses,
                                                             std::optional<InflightLog> inflight_log) {
  const size_t max_size = std::min<size_t>(kMaxSize, inflight_log ? inflight_log->GetCapacity() : kMaxSize);
  if (!std::has_single_bit(size) || size > max_size)
    return absl::InvalidArgumentError(
        fmt::format("queue_size={} is not a power of two up to {}", size, max_size));
  std::unique_ptr<Virtqueue> queue(new Virtqueue(guest, size));
  SW_RETURN_IF_ERROR(queue->MapRings(addresses));
  queue->UpdateLogging(addresses);
  queue->used_index_ = queue->interrupt_used_index_ = LoadFromGuest(queue->used_ring_->idx);
  if (inflight_log) {
    const std::vector<uint16_t> head_indexes = inflight_log->Recover(queue->used_index_);
    queue->replay_head_indexes_.assign(head_indexes.begin(), head_indexes.end());
    queue->inflight_log_ = std::move(inflight_log);
  }
  // Requests are taken in ring order, and each one taken is either used or in flight.
  queue->available_index_ = queue->next_available_index_ =
      queue->used_index_ + queue->replay_head_indexes_.size();
  return queue;
}

absl::Status Virtqueue::MapRings(const QueueAddresses& addresses) {
  const auto map_ring = [&]<typename Ring>(Ring*& ring, uint64_t address, uint64_t length) {
    const absl::StatusOr<void*> pointer =
        ring_memory_->TranslateFrontendRange({address, length}, alignof(Ring));
    ring = static_cast<Ring*>(pointer.value_or(nullptr));
    return pointer.status();
  };
  constexpr uint64_t kRingOverhead = 3 * sizeof(uint16_t);  // Flags, index and event index.
  SW_RETURN_IF_ERROR(map_ring(descriptors_, addresses.descriptor_table, size_ * sizeof(vring_desc)));
  SW_RETURN_IF_ERROR(
      map_ring(available_ring_, addresses.available_ring, kRingOverhead + size_ * sizeof(uint16_t)));
  return map_ring(used_ring_, addresses.used_ring, kRingOverhead + size_ * sizeof(vring_used_elem));
}

void Virtqueue::UpdateLogging(const QueueAddresses& addresses) {
  logged_used_ring_address_.reset();
  if ((addresses.flags & QueueAddresses::kLogUsedRingFlag) != 0)
    logged_used_ring_address_ = addresses.used_ring_guest_address;
}

template <typename Field>
void Virtqueue::StoreInUsedRing(Field& field, Field value, std::memory_order order) {
  std::atomic_ref(field).store(value, order);
  if (!logged_used_ring_address_) return;
  const uint64_t offset = reinterpret_cast<uintptr_t>(&field) - reinterpret_cast<uintptr_t>(used_ring_);
  guest_.dirty_log.MarkRange({*logged_used_ring_address_ + offset, sizeof(field)});
}

bool Virtqueue::PollForRequest() {
  if (HasReplays() || available_index_ != next_available_index_) return true;
  available_index_ = LoadFromGuest(available_ring_->idx);
  if (available_index_ == next_available_index_ && UsesEventIndex()) {
    StoreInUsedRing(*reinterpret_cast<uint16_t*>(used_ring_->ring + size_), next_available_index_,
                    std::memory_order_seq_cst);
    // The guest may have added a request before it saw the new event index.
    available_index_ = LoadFromGuest(available_ring_->idx);
  }
  return available_index_ != next_available_index_;
}

absl::StatusOr<uint16_t> Virtqueue::TakeHeadIndex() {
  if (HasReplays()) {
    const uint16_t head_index = replay_head_indexes_.front();
    replay_head_indexes_.pop_front();
    return head_index;
  }
  const uint16_t request_count = available_index_ - used_index_;
  const uint16_t head_index = LoadFromGuest(available_ring_->ring[next_available_index_ % size_]);
  if (request_count > size_ || head_index >= size_) {
    return absl::InvalidArgumentError(fmt::format(
        "request_count={} or head_index={} does not fit queue_size={}", request_count, head_index, size_));
  }
  ++next_available_index_;
  if (inflight_log_) inflight_log_->RecordStart(head_index);
  return head_index;
}

absl::Status Virtqueue::TakeRequest(DescriptorChain& chain) {
  SW_ASSIGN_OR_RETURN(chain.head_index, TakeHeadIndex());
  chain.memory = guest_.memory;
  SW_RETURN_IF_ERROR(ReadChain({descriptors_, size_}, chain.head_index, chain));
  return chain.writable.size() > 0 ? absl::OkStatus()
                                   : absl::InvalidArgumentError("a request has no status byte");
}

absl::Status Virtqueue::ReadChain(std::span<const vring_desc> table, uint16_t index,
                                  DescriptorChain& chain) const {
  for (size_t length = 0; length < table.size() && index < table.size(); ++length) {
    const vring_desc descriptor = CopyDescriptor(table[index]);
    if ((descriptor.flags & VRING_DESC_F_INDIRECT) != 0) {
      if (table.data() != descriptors_)
        return absl::InvalidArgumentError("indirect descriptor tables are nested");
      return ReadIndirectChain(descriptor, chain);
    }
    GuestBuffer& buffer = (descriptor.flags & VRING_DESC_F_WRITE) != 0 ? chain.writable : chain.readable;
    SW_RETURN_IF_ERROR(chain.memory->AppendRange({descriptor.addr, descriptor.len}, buffer));
    if ((descriptor.flags & VRING_DESC_F_NEXT) == 0) return absl::OkStatus();
    index = descriptor.next;
  }
  return absl::InvalidArgumentError(
      fmt::format("descriptor_index={} is part of a cycle or outside table_size={}", index, table.size()));
}

absl::Status Virtqueue::ReadIndirectChain(const vring_desc& descriptor, DescriptorChain& chain) const {
  std::array<vring_desc, kMaxSize> table;
  if (descriptor.len > sizeof(table) || descriptor.len % sizeof(vring_desc) != 0)
    return absl::InvalidArgumentError(
        fmt::format("indirect descriptor table has invalid length={}", descriptor.len));
  GuestBuffer buffer;
  SW_RETURN_IF_ERROR(chain.memory->AppendRange({descriptor.addr, descriptor.len}, buffer));
  buffer.CopyTo({reinterpret_cast<uint8_t*>(table.data()), descriptor.len});
  return ReadChain({table.data(), descriptor.len / sizeof(vring_desc)}, 0, chain);
}

void Virtqueue::CompleteRequest(uint16_t head_index, uint32_t written_size) {
  vring_used_elem& element = used_ring_->ring[used_index_ % size_];
  StoreInUsedRing<uint32_t>(element.id, head_index);
  StoreInUsedRing(element.len, written_size);
  if (inflight_log_) inflight_log_->PrepareCompletion(head_index);
  StoreInUsedRing(used_ring_->idx, ++used_index_);
  if (inflight_log_) inflight_log_->CommitCompletion(head_index, used_index_);
}

bool Virtqueue::TakeInterruptRequest() {
  // The guest must see the used index before this reads whether it is waiting.
  std::atomic_ref(used_ring_->idx).store(used_index_, std::memory_order_seq_cst);
  const uint16_t previous_index = std::exchange(interrupt_used_index_, used_index_);
  if (!UsesEventIndex()) return (LoadFromGuest(available_ring_->flags) & VRING_AVAIL_F_NO_INTERRUPT) == 0;
  return vring_need_event(LoadFromGuest(available_ring_->ring[size_]), used_index_, previous_index) != 0;
}

}  // namespace sidewinder::vhost_user
