#include "frontend/vhost_user/virtqueue.h"

#include <fmt/format.h>

#include <algorithm>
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

absl::StatusOr<vring> MapRings(const GuestMemory& memory, uint32_t size, const QueueAddresses& addresses) {
  const auto map_ring = [&]<typename Ring>(Ring*& ring, uint64_t address, uint64_t length) {
    const absl::StatusOr<void*> pointer = memory.TranslateFrontendRange({address, length}, alignof(Ring));
    ring = static_cast<Ring*>(pointer.value_or(nullptr));
    return pointer.status();
  };
  constexpr uint64_t kRingOverhead = 3 * sizeof(uint16_t);  // Flags, index and event index.
  vring rings{.num = size};
  SW_RETURN_IF_ERROR(map_ring(rings.desc, addresses.descriptor_table, size * sizeof(vring_desc)));
  SW_RETURN_IF_ERROR(
      map_ring(rings.avail, addresses.available_ring, kRingOverhead + size * sizeof(uint16_t)));
  SW_RETURN_IF_ERROR(
      map_ring(rings.used, addresses.used_ring, kRingOverhead + size * sizeof(vring_used_elem)));
  return rings;
}

}  // namespace

absl::StatusOr<std::unique_ptr<Virtqueue>> Virtqueue::Create(const GuestContext& guest, uint32_t size,
                                                             const QueueAddresses& addresses,
                                                             std::optional<InflightLog> inflight_log) {
  const size_t max_size = std::min<size_t>(kMaxSize, inflight_log ? inflight_log->GetCapacity() : kMaxSize);
  if (!std::has_single_bit(size) || size > max_size)
    return absl::InvalidArgumentError(
        fmt::format("queue_size={} is not a power of two up to {}", size, max_size));
  SW_ASSIGN_OR_RETURN(const vring rings, MapRings(*guest.memory, size, addresses));
  std::unique_ptr<Virtqueue> queue(new Virtqueue(guest, rings, std::move(inflight_log)));
  queue->UpdateLogging(addresses);
  queue->RecoverRequests();
  return queue;
}

Virtqueue::Virtqueue(const GuestContext& guest, const vring& rings, std::optional<InflightLog> inflight_log)
    : guest_(guest),
      ring_memory_(guest.memory),
      size_(rings.num),
      descriptors_(rings.desc),
      available_ring_(rings.avail),
      used_ring_(*rings.used, size_),
      initial_available_index_(LoadFromGuest(rings.avail->idx)),
      inflight_log_(std::move(inflight_log)),
      interrupt_used_index_(used_ring_.index()) {}

void Virtqueue::RecoverRequests() {
  std::vector<uint16_t> recorded = used_ring_.Recover(initial_available_index_);
  const std::vector<uint16_t> replays =
      inflight_log_ ? inflight_log_->Recover(used_ring_.index(), recorded) : recorded;
  // The log decides, since it is written first. Correct records keep their elements, in case of a kill here.
  std::erase_if(recorded, [&](uint16_t head_index) { return std::ranges::count(replays, head_index) == 0; });
  for (const uint16_t head_index : replays) {
    if (head_index >= size_) continue;
    replay_head_indexes_.push_back(head_index);
    if (std::ranges::count(recorded, head_index) == 0) recorded.push_back(head_index);
  }
  used_ring_.SetRequestsInFlight(recorded);
  // Requests are taken in ring order, and each one taken is either used or in flight.
  available_index_ = next_available_index_ = used_ring_.index() + replay_head_indexes_.size();
}

void Virtqueue::UpdateLogging(const QueueAddresses& addresses) {
  if ((addresses.flags & QueueAddresses::kLogUsedRingFlag) == 0) return used_ring_.SetStoreObserver(nullptr);
  used_ring_.SetStoreObserver([this, address = addresses.used_ring_guest_address](ByteRange range) {
    guest_.dirty_log.AddRange({address + range.offset, range.length});
  });
}

uint16_t Virtqueue::LoadAvailableIndex() const { return LoadFromGuest(available_ring_->idx); }

bool Virtqueue::PollForRequest() {
  if (HasReplays() || available_index_ != next_available_index_) return true;
  available_index_ = LoadFromGuest(available_ring_->idx);
  if (available_index_ == next_available_index_ && UsesEventIndex()) {
    used_ring_.PublishAvailableEvent(next_available_index_);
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
  const uint16_t request_count = available_index_ - used_ring_.index();
  const uint16_t head_index = LoadFromGuest(available_ring_->ring[next_available_index_ % size_]);
  if (request_count > size_ || head_index >= size_) {
    return absl::InvalidArgumentError(fmt::format(
        "request_count={} or head_index={} does not fit queue_size={}", request_count, head_index, size_));
  }
  ++next_available_index_;
  if (inflight_log_) inflight_log_->RecordStart(head_index);
  used_ring_.RecordStart(head_index);
  return head_index;
}

absl::Status Virtqueue::TakeRequest(DescriptorChain& chain) {
  SW_ASSIGN_OR_RETURN(chain.head_index, TakeHeadIndex());
  chain.memory = guest_.memory;
  absl::Status status = ReadChain({descriptors_, size_}, chain.head_index, chain);
  if (status.ok() && chain.writable.size() == 0)
    status = absl::InvalidArgumentError("a request has no status byte");
  if (!status.ok()) replay_head_indexes_.push_front(chain.head_index);
  return status;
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
  if (inflight_log_) inflight_log_->PrepareCompletion(head_index);
  used_ring_.CompleteRequest(head_index, written_size);
  if (inflight_log_) inflight_log_->CommitCompletion(head_index, used_ring_.index());
}

void Virtqueue::RequeueUnfinishedRequests() {
  uint16_t ring_index = used_ring_.index();
  for (const uint16_t head_index : used_ring_.Recover(next_available_index_)) {
    uint16_t& entry = available_ring_->ring[ring_index++ % size_];
    if (std::atomic_ref(entry).exchange(head_index) != head_index)
      guest_.dirty_log.AddRange({ring_memory_->GetGuestAddress(&entry), sizeof(entry)});
  }
}

bool Virtqueue::TakeInterruptRequest() {
  // The guest must see the used index before this reads whether it is waiting.
  used_ring_.PublishIndex();
  const uint16_t previous_index = std::exchange(interrupt_used_index_, used_ring_.index());
  if (!UsesEventIndex()) return (LoadFromGuest(available_ring_->flags) & VRING_AVAIL_F_NO_INTERRUPT) == 0;
  return vring_need_event(LoadFromGuest(available_ring_->ring[size_]), used_ring_.index(), previous_index) !=
         0;
}

}  // namespace sidewinder::vhost_user
