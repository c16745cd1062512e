#pragma once

#include <deque>
#include <optional>

#include "frontend/vhost_user/guest_memory.h"
#include "frontend/vhost_user/inflight_log.h"
#include "frontend/vhost_user/used_ring.h"

namespace sidewinder::vhost_user {

// What the queues of one connection share. The front end may change it while they run.
struct GuestContext {
  uint64_t id = 0;         // See GuestTracker.
  uint64_t ring_hash = 0;  // Of the queues' base indexes.
  uint64_t features = 0;
  std::shared_ptr<const GuestMemory> memory = std::make_shared<GuestMemory>();
  DirtyLog dirty_log;
};

// One request of the guest.
struct DescriptorChain {
  uint16_t head_index = 0;
  GuestBuffer readable;
  GuestBuffer writable;
  std::shared_ptr<const GuestMemory> memory;  // Keeps both buffers mapped.
};

// The device side of a split virtqueue. The guest may change the rings at any time, so every value is copied
// out of them before it is validated.
class Virtqueue {
 public:
  static constexpr uint32_t kMaxSize = 1024;

  // Resumes after the requests that the used ring and `inflight_log` account for.
  static absl::StatusOr<std::unique_ptr<Virtqueue>> Create(const GuestContext& guest, uint32_t size,
                                                           const QueueAddresses& addresses,
                                                           std::optional<InflightLog> inflight_log);

  // Takes the dirty logging of the used ring from `addresses`.
  void UpdateLogging(const QueueAddresses& addresses);

  // See UsedRing::kOpenLogMark.
  bool HasOpenLogMark() const { return used_ring_.HasOpenLogMark(); }
  void SetOpenLogMark(bool is_set) { used_ring_.SetOpenLogMark(is_set); }

  // True while requests that an earlier connection left in flight have not been taken again.
  bool HasReplays() const { return !replay_head_indexes_.empty(); }
  uint16_t GetNextAvailableIndex() const { return next_available_index_; }
  uint16_t LoadAvailableIndex() const;
  // True if the guest has added a request since Create.
  bool HasGuestAddedRequest() const { return LoadAvailableIndex() != initial_available_index_; }
  bool UsesEventIndex() const { return (guest_.features & (1ULL << VIRTIO_RING_F_EVENT_IDX)) != 0; }

  // If it returns false, the guest will send a kick for its next request.
  bool PollForRequest();
  // Requires that PollForRequest returned true. After an error the same request is the next one.
  absl::Status TakeRequest(DescriptorChain& chain);
  void CompleteRequest(uint16_t head_index, uint32_t written_size);
  // Writes the head indexes of the unfinished requests to the consumed entries of the available ring, from
  // the used index on. A back end without UsedRing's record resumes there. Requires that no request is
  // running.
  void RequeueUnfinishedRequests();

  // Returns whether the guest wants an interrupt for the requests completed since the last call.
  bool TakeInterruptRequest();

 private:
  Virtqueue(const GuestContext& guest, const vring& rings, std::optional<InflightLog> inflight_log);

  void RecoverRequests();
  absl::StatusOr<uint16_t> TakeHeadIndex();
  absl::Status ReadChain(std::span<const vring_desc> table, uint16_t index, DescriptorChain& chain) const;
  absl::Status ReadIndirectChain(const vring_desc& descriptor, DescriptorChain& chain) const;

  const GuestContext& guest_;
  const std::shared_ptr<const GuestMemory> ring_memory_;
  const uint16_t size_;
  const vring_desc* const descriptors_;
  vring_avail* const available_ring_;
  UsedRing used_ring_;
  const uint16_t initial_available_index_;
  std::optional<InflightLog> inflight_log_;
  std::deque<uint16_t> replay_head_indexes_;
  uint16_t available_index_ = 0;  // As last read from the ring.
  uint16_t next_available_index_ = 0;
  uint16_t interrupt_used_index_;  // At the last TakeInterruptRequest.
};

}  // namespace sidewinder::vhost_user
