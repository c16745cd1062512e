#pragma once

#include <atomic>
#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "base/types.h"
#include "frontend/vhost_user/virtio.h"

namespace sidewinder::vhost_user {

// Writes the used ring of a split virtqueue, and records the requests in flight in the elements after the
// used index. The driver does not read those, and there is one for each request. Unlike an InflightLog, this
// record is in guest memory, so it follows a guest that migrates while no back end is connected.
//
// The process may be killed between any two stores. A guest that changes the ring affects only itself.
class UsedRing {
 public:
  // The high byte of each ring's flags holds this from a device's first logged completion until the queue's
  // drain. QEMU sends the used ring again after every stop, also a failed one. So a VM that arrives with the
  // mark has missed a drain, and its dirty log. The virtio specification defines no such value; see
  // RequestQueue::PollWhileMarked.
  static constexpr uint8_t kOpenLogMark = 0x80;
  static constexpr size_t kOpenLogMarkOffset = 1;

  // Receives the offset in the ring and the length of each store, after the store.
  using StoreObserver = std::function<void(ByteRange)>;

  // `size` is a power of two up to 1024. Every head index must be less than it.
  UsedRing(vring_used& ring, uint16_t size);

  // `observer` may be empty.
  void SetStoreObserver(StoreObserver observer) { observer_ = std::move(observer); }
  uint16_t index() const { return index_; }
  bool HasOpenLogMark() const { return idle_flags_ != 0; }
  void SetOpenLogMark(bool is_set);

  // Returns the head indexes that an earlier UsedRing left in flight, in no particular order.
  std::vector<uint16_t> Recover(uint16_t available_index);
  // Replaces the record. Must follow Recover, and precede the methods below.
  void SetRequestsInFlight(std::span<const uint16_t> head_indexes);

  void RecordStart(uint16_t head_index) { RecordRequest(end_index_++, head_index); }
  // Sets VRING_USED_F_NO_NOTIFY meanwhile, so a driver without event indexes may omit a kick.
  void CompleteRequest(uint16_t head_index, uint32_t written_size);

  // Both are sequentially consistent, so the guest sees them before the caller's next load.
  void PublishIndex();
  void PublishAvailableEvent(uint16_t available_index);

 private:
  void RecordRequest(uint16_t ring_index, uint16_t head_index);
  std::optional<uint16_t> LoadRecordedHead(uint16_t ring_index) const;
  void UndoPartialCompletion();
  vring_used_elem& GetElement(uint16_t ring_index) const { return ring_.ring[ring_index & (size_ - 1)]; }
  template <typename Field>
  void Store(Field& field, Field value, std::memory_order order = std::memory_order_release);

  vring_used& ring_;
  const uint16_t size_;
  uint16_t idle_flags_;  // Outside CompleteRequest.
  uint16_t index_;
  uint16_t end_index_;                  // The elements from `index_` up to this one are records.
  std::vector<uint16_t> ring_indexes_;  // Of the record of each head index.
  StoreObserver observer_;
};

}  // namespace sidewinder::vhost_user
