#include "frontend/vhost_user/request_queue.h"

#include <spdlog/spdlog.h>

#include <cstring>

namespace sidewinder::vhost_user {
namespace {

constexpr Duration kOwnershipPollInterval = 20ms;
constexpr Duration kMarkPollInterval = 1ms;

uint8_t ToVirtioStatus(const absl::Status& status) {
  if (status.ok()) return VIRTIO_BLK_S_OK;
  return absl::IsUnimplemented(status) ? VIRTIO_BLK_S_UNSUPP : VIRTIO_BLK_S_IOERR;
}

}  // namespace

RequestQueue::RequestQueue(UringEventLoop& loop, VirtioBlockDevice& device, GuestTracker& tracker,
                           const GuestContext& guest, std::unique_ptr<Virtqueue> virtqueue,
                           FileDescriptor kick_event, const EventDescriptor& call_event, std::string name)
    : loop_(loop),
      device_(device),
      tracker_(tracker),
      guest_(guest),
      virtqueue_(std::move(virtqueue)),
      kick_event_(std::move(kick_event)),
      call_event_(call_event),
      name_(std::move(name)),
      kick_watcher_(loop, kick_event_.file().get(), Readiness::kReadable, [this] { HandleKick(); }),
      ownership_timer_(loop),
      mark_poll_timer_(loop) {
  kick_watcher_.SetEnabled(true);
  PollWhileMarked();
}

void RequestQueue::SetEnabled(bool is_enabled) {
  is_enabled_ = is_enabled;
  // An earlier process may have consumed the kick.
  ProcessRequests();
}

void RequestQueue::RetryAfterFailure() {
  if (!has_failed_) return;
  has_failed_ = false;
  kick_watcher_.SetEnabled(true);
  ProcessRequests();
}

void RequestQueue::SetOpenLogMark(bool is_set) {
  virtqueue_->SetOpenLogMark(is_set);
  PollWhileMarked();
}

// Some drivers without an event index send a kick only if all of the used ring's flags are 0.
void RequestQueue::PollWhileMarked() {
  if (!virtqueue_->HasOpenLogMark() || virtqueue_->UsesEventIndex()) return;
  mark_poll_timer_.Start(kMarkPollInterval, [this] {
    PollWhileMarked();
    ProcessRequests();
  });
}

void RequestQueue::AbandonRequests() {
  scope_.Reset();
  in_flight_count_ = 0;
  has_failed_ = true;
  is_notification_pending_ = false;
}

void RequestQueue::Drain(absl::AnyInvocable<void(uint16_t)> callback) {
  drain_callback_ = std::move(callback);
  ProcessRequests();
  ScheduleNotification();
}

void RequestQueue::HandleKick() {
  if (!kick_event_.Clear()) return Fail(absl::InvalidArgumentError("the kick descriptor is not an eventfd"));
  ProcessRequests();
}

bool RequestQueue::CanTakeRequest() const {
  // The index that a drain reports lies after the replayed requests, so those must run.
  return !has_failed_ && (drain_callback_ ? virtqueue_->HasReplays() && !MustHoldRequests() : is_enabled_);
}

void RequestQueue::ProcessRequests() {
  if (may_guest_have_migrated_ && virtqueue_->HasGuestAddedRequest()) {
    may_guest_have_migrated_ = false;
    tracker_.RecordRunningGuest(guest_.id);
  }
  uint64_t batch_size = 0;
  while (CanTakeRequest() && device_.CanStartRequest() && virtqueue_->PollForRequest()) {
    if (MustHoldRequests())
      return ownership_timer_.Start(kOwnershipPollInterval, [this] { ProcessRequests(); });
    if (batch_size >= EventLoop::kMaxBatchSize) {
      kick_event_.Signal();
      return;
    }
    if (batch_size == 0 && !may_guest_have_migrated_) tracker_.RecordRunningGuest(guest_.id);
    has_taken_request_ = true;
    DescriptorChain chain;
    if (const absl::Status status = virtqueue_->TakeRequest(chain); !status.ok()) return Fail(status);
    const uint64_t output_size = chain.writable.size() - 1;
    batch_size += chain.readable.size() + output_size;
    ++in_flight_count_;
    loop_.RecordClientRequest(last_request_time_);
    StartPart(std::move(chain), output_size, 0);
  }
}

void RequestQueue::StartPart(DescriptorChain chain, uint64_t output_size, uint64_t part_index) {
  const bool may_have_parts = std::max(chain.readable.size(), output_size) > BlockDevice::kMaxTransferSize;
  GuestBuffer input = may_have_parts ? chain.readable : std::exchange(chain.readable, {});
  const GuestMemory& memory = *chain.memory;
  device_.StartRequest(memory, input, output_size, part_index,
                       scope_.Bind([this, output_size, part_index, chain = std::move(chain)](
                                       const absl::StatusOr<BufferList>& result, bool has_next_part) mutable {
                         if (result.ok()) WriteOutput(chain.writable, *result);
                         if (has_next_part) return StartPart(std::move(chain), output_size, part_index + 1);
                         CompleteRequest(chain, output_size, result.status());
                       }));
}

void RequestQueue::WriteOutput(GuestBuffer& output, const BufferList& buffers) const {
  for (const Buffer& buffer : buffers) {
    for (size_t offset = 0; offset < buffer.size();) {
      const GuestBuffer::Segment segment = output.TakeFront(buffer.size() - offset);
      WriteSegment(segment, buffer.data() + offset);
      offset += segment.bytes.size();
    }
  }
}

void RequestQueue::CompleteRequest(DescriptorChain& chain, uint64_t output_size, const absl::Status& status) {
  if (guest_.dirty_log.IsEnabled() && !virtqueue_->HasOpenLogMark()) mark_callback_();
  const uint8_t status_byte = ToVirtioStatus(status);
  WriteSegment(chain.writable.TakeLastByte(), &status_byte);
  --in_flight_count_;
  if (chain.memory->HasFaulted()) return Fail(absl::DataLossError("an access to guest memory raised SIGBUS"));
  virtqueue_->CompleteRequest(chain.head_index, output_size + 1 - chain.writable.size());
  ScheduleNotification();
}

void RequestQueue::WriteSegment(GuestBuffer::Segment segment, const uint8_t* data) const {
  std::memcpy(segment.bytes.data(), data, segment.bytes.size());
  guest_.dirty_log.AddRange({segment.guest_address, segment.bytes.size()});
}

void RequestQueue::ScheduleNotification() {
  if (!std::exchange(is_notification_pending_, true)) loop_.PostFlush(scope_.Bind([this] { Notify(); }));
}

void RequestQueue::Notify() {
  is_notification_pending_ = false;
  if (virtqueue_->TakeInterruptRequest()) call_event_.Signal();
  if (!virtqueue_->UsesEventIndex()) ProcessRequests();  // A completion may have suppressed a kick.
  if (!drain_callback_ || in_flight_count_ > 0 || CanTakeRequest()) return;
  virtqueue_->RequeueUnfinishedRequests();
  virtqueue_->SetOpenLogMark(false);
  std::exchange(drain_callback_, nullptr)(virtqueue_->GetNextAvailableIndex());
}

void RequestQueue::Fail(const absl::Status& error) {
  if (!has_failed_)
    spdlog::warn("{} stops until the guest resets the device: {}", name_, std::string(error.message()));
  has_failed_ = true;
  kick_watcher_.SetEnabled(false);
  ScheduleNotification();
}

}  // namespace sidewinder::vhost_user
