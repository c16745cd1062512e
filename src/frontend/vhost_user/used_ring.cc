#include "frontend/vhost_user/used_ring.h"

namespace sidewinder::vhost_user {
namespace {

// A record is an element's `len` field: a tag that no real length has, the ring index and the head index.
constexpr uint32_t kRecordTag = 0xac000000;
constexpr uint32_t kHeadIndexBitCount = 10;

constexpr uint16_t kOpenLogFlag = UsedRing::kOpenLogMark << 8 * UsedRing::kOpenLogMarkOffset;

uint32_t EncodeRecord(uint16_t ring_index, uint16_t head_index) {
  return kRecordTag | uint32_t{ring_index} << kHeadIndexBitCount | head_index;
}

}  // namespace

UsedRing::UsedRing(vring_used& ring, uint16_t size)
    : ring_(ring),
      size_(size),
      idle_flags_(std::atomic_ref(ring.flags) & kOpenLogFlag),
      index_(std::atomic_ref(ring.idx)),
      end_index_(index_),
      ring_indexes_(size) {}

void UsedRing::SetOpenLogMark(bool is_set) {
  if (HasOpenLogMark() == is_set) return;
  idle_flags_ = is_set ? kOpenLogFlag : 0;
  Store(ring_.flags, idle_flags_);
}

void UsedRing::RecordRequest(uint16_t ring_index, uint16_t head_index) {
  ring_indexes_[head_index] = ring_index;
  Store(GetElement(ring_index).len, EncodeRecord(ring_index, head_index));
}

std::optional<uint16_t> UsedRing::LoadRecordedHead(uint16_t ring_index) const {
  const uint32_t head_index = std::atomic_ref(GetElement(ring_index).len) - EncodeRecord(ring_index, 0);
  return head_index < size_ ? std::optional<uint16_t>(head_index) : std::nullopt;
}

std::vector<uint16_t> UsedRing::Recover(uint16_t available_index) {
  if (std::atomic_ref(ring_.flags) == (idle_flags_ | VRING_USED_F_NO_NOTIFY)) UndoPartialCompletion();
  std::vector<uint16_t> head_indexes;
  for (uint16_t ring_index = index_; ring_index != available_index; ++ring_index) {
    const std::optional<uint16_t> head_index = LoadRecordedHead(ring_index);
    if (!head_index) break;
    head_indexes.push_back(*head_index);
  }
  return head_indexes;
}

void UsedRing::SetRequestsInFlight(std::span<const uint16_t> head_indexes) {
  end_index_ = index_;
  for (const uint16_t head_index : head_indexes) RecordStart(head_index);
}

// The result overwrites the first record, so that one moves to the element of the completed request. While
// the flag is set, `id` is the record of the completed request.
void UsedRing::CompleteRequest(uint16_t head_index, uint32_t written_size) {
  vring_used_elem& element = GetElement(index_);
  Store<uint32_t>(element.id, head_index);
  Store<uint16_t>(ring_.flags, idle_flags_ | VRING_USED_F_NO_NOTIFY);
  if (const auto first_head_index = LoadRecordedHead(index_))
    RecordRequest(ring_indexes_[head_index], *first_head_index);
  Store(element.len, written_size);
  ++index_;
  // One store clears the flag and advances the index.
  Store(*reinterpret_cast<uint32_t*>(&ring_), uint32_t{index_} << 16 | idle_flags_);
}

void UsedRing::UndoPartialCompletion() {
  const uint16_t head_index = std::atomic_ref(GetElement(index_).id) % size_;
  const std::optional<uint16_t> first_head_index = LoadRecordedHead(index_);
  for (uint16_t offset = 1; first_head_index && offset < size_; ++offset) {
    if (LoadRecordedHead(index_ + offset) == head_index) RecordRequest(index_ + offset, *first_head_index);
  }
  RecordRequest(index_, head_index);
  Store(ring_.flags, idle_flags_, std::memory_order_seq_cst);
}

void UsedRing::PublishIndex() { Store(ring_.idx, index_, std::memory_order_seq_cst); }

void UsedRing::PublishAvailableEvent(uint16_t available_index) {
  Store(*reinterpret_cast<uint16_t*>(ring_.ring + size_), available_index, std::memory_order_seq_cst);
}

template <typename Field>
void UsedRing::Store(Field& field, Field value, std::memory_order order) {
  std::atomic_ref(field).store(value, order);
  if (observer_)
    observer_({reinterpret_cast<uintptr_t>(&field) - reinterpret_cast<uintptr_t>(&ring_), sizeof(field)});
}

}  // namespace sidewinder::vhost_user
