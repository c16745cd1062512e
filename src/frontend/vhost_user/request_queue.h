#pragma once

#include <optional>
#include <string>

#include "base/guest_tracker.h"
#include "frontend/vhost_user/event_descriptor.h"
#include "frontend/vhost_user/virtio_block_device.h"
#include "frontend/vhost_user/virtqueue.h"
#include "runtime/descriptor_watcher.h"

namespace sidewinder::vhost_user {

// Serves one started virtqueue: takes requests after a kick, and writes their results to guest memory.
// Results that arrive after its destruction are dropped. After a malformed descriptor chain it takes no more
// requests, so the guest has to reset the device.
class RequestQueue {
 public:
  // `call_event` signals interrupts; it may be closed or replaced at any time. `name` is for log messages.
  RequestQueue(UringEventLoop& loop, VirtioBlockDevice& device, GuestTracker& tracker,
               const GuestContext& guest, std::unique_ptr<Virtqueue> virtqueue, FileDescriptor kick_event,
               const EventDescriptor& call_event, std::string name);

  // Starts disabled.
  void SetEnabled(bool is_enabled);
  void ProcessRequests();
  // Takes the request with the malformed chain again, if there is one.
  void RetryAfterFailure();
  // The stopped QEMU of a migration also reconnects, with requests that the other has since
  // completed and overwritten. So the queue then runs only while the tracker allows a replay, until a new
  // request shows that the guest is running here.
  void RecordReconnect() { may_guest_have_migrated_ = true; }
  bool MayGuestBeStopped() const { return may_guest_have_migrated_; }
  bool HasTakenRequest() const { return has_taken_request_; }
  // See UsedRing::kOpenLogMark.
  void SetOpenLogMark(bool is_set);
  // `callback` must set the mark. It precedes a completion that is logged while the queue has none.
  void SetMarkCallback(Task callback) { mark_callback_ = std::move(callback); }
  Virtqueue& virtqueue() { return *virtqueue_; }

  // Takes no more requests, and drops the results of those in flight. The next start runs them again.
  void AbandonRequests();
  // Takes no new requests. Once none is in flight, passes the next index of the available ring to `callback`,
  // which may destroy the queue.
  void Drain(absl::AnyInvocable<void(uint16_t)> callback);

 private:
  void HandleKick();
  void PollWhileMarked();
  bool CanTakeRequest() const;
  bool MustHoldRequests() const {
    return may_guest_have_migrated_ && !tracker_.MayReplay(guest_.id, guest_.ring_hash);
  }
  // `output_size` excludes the status byte.
  void StartPart(DescriptorChain chain, uint64_t output_size, uint64_t part_index);
  void WriteOutput(GuestBuffer& output, const BufferList& buffers) const;
  void CompleteRequest(DescriptorChain& chain, uint64_t output_size, const absl::Status& status);
  void WriteSegment(GuestBuffer::Segment segment, const uint8_t* data) const;
  void ScheduleNotification();
  void Notify();
  void Fail(const absl::Status& error);

  UringEventLoop& loop_;
  VirtioBlockDevice& device_;
  GuestTracker& tracker_;
  const GuestContext& guest_;
  const std::unique_ptr<Virtqueue> virtqueue_;
  const EventDescriptor kick_event_;
  const EventDescriptor& call_event_;
  const std::string name_;
  DescriptorWatcher kick_watcher_;
  Timer ownership_timer_;
  Timer mark_poll_timer_;
  size_t in_flight_count_ = 0;
  bool may_guest_have_migrated_ = false;
  bool has_taken_request_ = false;
  bool is_enabled_ = false;
  bool has_failed_ = false;
  bool is_notification_pending_ = false;
  Task mark_callback_ = [] {};
  absl::AnyInvocable<void(uint16_t)> drain_callback_;
  MonotonicTime last_request_time_;
  CallbackScope scope_;
};

}  // namespace sidewinder::vhost_user
