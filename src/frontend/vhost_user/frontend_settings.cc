#include "frontend/vhost_user/frontend_settings.h"

#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <algorithm>

#include "base/status_macros.h"
#include "frontend/vhost_user/virtio_block_device.h"
#include "frontend/vhost_user/virtqueue.h"

namespace sidewinder::vhost_user {

absl::Status FrontendSettings::ApplyMessage(Message message) {
  switch (message.type) {
    case MessageType::kSetFeatures: {
      SW_ASSIGN_OR_RETURN(features_, message.TakeValue<uint64_t>());
      is_log_inherited_ = is_log_inherited_ && IsLogging();
      return absl::OkStatus();
    }
    case MessageType::kSetBackendSocket: {
      SW_ASSIGN_OR_RETURN(backend_socket_, message.TakeDescriptor());
      return absl::OkStatus();
    }
    case MessageType::kSetInflightRegion: {
      SW_ASSIGN_OR_RETURN(const auto region, message.TakeValue<InflightRegion>());
      SW_ASSIGN_OR_RETURN(FileDescriptor file, message.TakeDescriptor());
      inflight_region_ = {region, std::move(file)};
      return absl::OkStatus();
    }
    case MessageType::kGetConfig:
      is_first_connection_ = is_first_connection_ || !has_ever_started_;
      return absl::OkStatus();
    case MessageType::kSetLogBase:
      return SetLog(message);
    case MessageType::kSetOwner:
    case MessageType::kSetMemoryTable:
    case MessageType::kAddMemoryRegion:
    case MessageType::kRemoveMemoryRegion:
      return ApplyMemoryMessage(message);
    case MessageType::kSetQueueSize:
    case MessageType::kSetQueueAddresses:
    case MessageType::kSetQueueBase:
    case MessageType::kGetQueueBase:
    case MessageType::kSetQueueKick:
    case MessageType::kSetQueueCall:
    case MessageType::kSetQueueEnabled:
      return ApplyQueueMessage(message);
    case MessageType::kGetFeatures:
    case MessageType::kGetProtocolFeatures:
    case MessageType::kGetQueueCount:
    case MessageType::kGetMaxMemorySlots:
    case MessageType::kGetInflightRegion:
    case MessageType::kResetOwner:
    case MessageType::kSetProtocolFeatures:
    case MessageType::kSetQueueError:
      return absl::OkStatus();
    default:
      return absl::UnimplementedError("not supported");
  }
}

absl::Status FrontendSettings::SetLog(Message& message) {
  SW_ASSIGN_OR_RETURN(const auto region, message.TakeValue<FileRegion>());
  SW_ASSIGN_OR_RETURN(FileDescriptor file, message.TakeDescriptor());
  // A migration that starts on this connection sets the log before it enables it.
  if (!log_) is_log_inherited_ = !is_first_connection_ && IsLogging();
  log_ = {region, std::move(file)};
  return absl::OkStatus();
}

absl::Status FrontendSettings::ApplyMemoryMessage(Message& message) {
  if (message.type == MessageType::kSetOwner || message.type == MessageType::kSetMemoryTable)
    regions_.clear();
  if (message.type == MessageType::kSetOwner) return absl::OkStatus();
  if (message.type == MessageType::kSetMemoryTable) {
    SW_ASSIGN_OR_RETURN(const auto table, message.TakeValue<MemoryTableHeader>());
    for (uint32_t index = 0; index < table.region_count; ++index) {
      SW_ASSIGN_OR_RETURN(const auto addresses, message.TakeValue<MemoryRegion>());
      SW_RETURN_IF_ERROR(AddRegion(addresses, message));
    }
    return absl::OkStatus();
  }
  SW_ASSIGN_OR_RETURN(const auto payload, message.TakeValue<SingleMemoryRegion>());
  if (message.type == MessageType::kAddMemoryRegion) return AddRegion(payload.region, message);
  std::erase_if(regions_,
                [&](const Region& region) { return region.addresses.HasSameRange(payload.region); });
  return absl::OkStatus();
}

absl::Status FrontendSettings::AddRegion(const MemoryRegion& addresses, Message& message) {
  SW_RETURN_IF_ERROR(GuestMemory::CheckRegionCount(regions_.size() + 1));
  SW_ASSIGN_OR_RETURN(FileDescriptor file, message.TakeDescriptor());
  regions_.push_back({addresses, std::move(file)});
  return absl::OkStatus();
}

absl::Status FrontendSettings::ApplyQueueMessage(Message& message) {
  SW_ASSIGN_OR_RETURN(auto payload, message.PeekValue<QueueValue>());
  if (message.type == MessageType::kSetQueueKick || message.type == MessageType::kSetQueueCall)
    payload.queue_index &= kQueueIndexMask;
  SW_RETURN_IF_ERROR(VirtioBlockDevice::CheckQueueIndex(payload.queue_index));
  Queue& queue = queues_[payload.queue_index];
  switch (message.type) {
    case MessageType::kSetQueueSize:
      queue.size = payload.value;
      break;
    case MessageType::kSetQueueBase:
      queue.base_index = payload.value;
      break;
    case MessageType::kSetQueueEnabled:
      queue.is_enabled = payload.value;
      break;
    case MessageType::kSetQueueAddresses: {
      SW_ASSIGN_OR_RETURN(queue.addresses, message.TakeValue<QueueAddresses>());
      break;
    }
    case MessageType::kSetQueueCall:
      queue.call_event = message.TakeDescriptor().value_or(FileDescriptor());
      break;
    case MessageType::kSetQueueKick: {
      SW_ASSIGN_OR_RETURN(queue.kick_event, message.TakeDescriptor());
      queue.initial_available_index = LoadRingIndex(queue.addresses.available_ring);
      has_ever_started_ = true;
      break;
    }
    default:
      StopQueue(queue, payload.value);
  }
  return absl::OkStatus();
}

void FrontendSettings::StopQueue(Queue& queue, uint32_t base_index) {
  queue.base_index = base_index;
  if (!std::exchange(queue.kick_event, {}).IsOpen() || HasStartedQueue()) return;
  has_ever_stopped_ = true;
  is_log_inherited_ = false;
  // QEMU sends the region again at each start. ResetProbe requires that no other process keeps it open.
  inflight_region_.reset();
}

std::vector<FrontendSettings::ReplayedMessage> FrontendSettings::ListReplayedMessages() const {
  std::vector<ReplayedMessage> messages;
  const auto append_file = [&](MessageType type, const auto& value, const FileDescriptor& file) {
    messages.push_back({type, EncodeValue(value), {file.get()}});
  };
  if (backend_socket_.IsOpen())
    messages.push_back({MessageType::kSetBackendSocket, "", {backend_socket_.get()}});
  if (features_) messages.push_back({MessageType::kSetFeatures, EncodeValue(*features_)});
  if (inflight_region_)
    append_file(MessageType::kSetInflightRegion, inflight_region_->value, inflight_region_->file);
  for (const Region& region : regions_)
    append_file(MessageType::kAddMemoryRegion, SingleMemoryRegion{.region = region.addresses}, region.file);
  // The start of a queue stores to its used ring, so the log comes first.
  if (log_) append_file(MessageType::kSetLogBase, log_->value, log_->file);
  AppendQueueMessages(messages);
  for (const auto& [index, queue] : queues_)
    messages.push_back({MessageType::kSetQueueEnabled, EncodeValue(QueueValue{index, queue.is_enabled})});
  return messages;
}

void FrontendSettings::AppendQueueMessages(std::vector<ReplayedMessage>& messages) const {
  for (const auto& [index, queue] : queues_) {
    QueueAddresses addresses = queue.addresses;
    addresses.queue_index = index;
    messages.push_back({MessageType::kSetQueueSize, EncodeValue(QueueValue{index, queue.size})});
    messages.push_back({MessageType::kSetQueueBase, EncodeValue(QueueValue{index, queue.base_index})});
    messages.push_back({MessageType::kSetQueueAddresses, EncodeValue(addresses)});
    if (queue.call_event.IsOpen())
      messages.push_back(
          {MessageType::kSetQueueCall, EncodeValue<uint64_t>(index), {queue.call_event.get()}});
    if (queue.kick_event.IsOpen())
      messages.push_back(
          {MessageType::kSetQueueKick, EncodeValue<uint64_t>(index), {queue.kick_event.get()}});
  }
}

ProxyState FrontendSettings::GetState(uint64_t connection_id) const {
  return {.connection_id = connection_id,
          .is_first_connection = is_first_connection_,
          .is_run_state_known = IsRunStateKnown(),
          .has_complete_log = log_ && !is_log_inherited_};
}

bool FrontendSettings::IsRunStateKnown() const {
  // Only a running guest adds a request, and QEMU stops the queues when it next stops that guest.
  const auto has_new_request = [this](const auto& entry) {
    const Queue& queue = entry.second;
    return queue.kick_event.IsOpen() &&
           LoadRingIndex(queue.addresses.available_ring) != queue.initial_available_index;
  };
  return (is_first_connection_ && has_ever_started_) || has_ever_stopped_ ||
         std::ranges::any_of(queues_, has_new_request);
}

bool FrontendSettings::HasStartedQueue() const {
  return std::ranges::any_of(queues_, [](const auto& entry) { return entry.second.kick_event.IsOpen(); });
}

bool FrontendSettings::AreRingsInMemory() const {
  return std::ranges::all_of(queues_, [this](const auto& entry) {
    const QueueAddresses& addresses = entry.second.addresses;
    return !entry.second.kick_event.IsOpen() ||
           (FindRegion(addresses.descriptor_table) != nullptr &&
            FindRegion(addresses.available_ring) != nullptr && FindRegion(addresses.used_ring) != nullptr);
  });
}

absl::StatusOr<uint16_t> FrontendSettings::LoadStopIndex(uint32_t queue_index) const {
  const auto entry = queues_.find(queue_index);
  if (entry == queues_.end()) return 0;
  const Queue& queue = entry->second;
  if (!queue.kick_event.IsOpen()) return queue.base_index;
  if (const std::optional<uint16_t> index = LoadRingIndex(queue.addresses.used_ring)) return *index;
  return absl::InvalidArgumentError(
      fmt::format("the used ring at address={:#x} is not readable", queue.addresses.used_ring));
}

void FrontendSettings::MarkRingsDirty() const {
  for (const auto& [index, queue] : queues_) {
    if (!queue.kick_event.IsOpen()) continue;
    // The used ring has the larger elements, and as many bytes of flags and indexes as the available ring.
    const uint64_t length =
        3 * sizeof(uint16_t) + std::min(queue.size, Virtqueue::kMaxSize) * sizeof(vring_used_elem);
    MarkRangeDirty(queue.addresses.used_ring, length);
    MarkRangeDirty(queue.addresses.available_ring, length);
  }
}

void FrontendSettings::ClearOpenLogMarks(const Message& message) const {
  if (message.type == MessageType::kSetFeatures && IsLogging() &&
      (message.PeekValue<uint64_t>().value_or(0) & kLogAllFeature) == 0) {
    for (const auto& [index, queue] : queues_) ClearOpenLogMark(queue);
  } else if (message.type == MessageType::kGetQueueBase && log_ && !is_log_inherited_) {
    const auto entry = queues_.find(message.PeekValue<QueueValue>().value_or(QueueValue{}).queue_index);
    if (entry != queues_.end()) ClearOpenLogMark(entry->second);
  }
}

void FrontendSettings::ClearOpenLogMark(const Queue& queue) const {
  const uint64_t address = queue.addresses.used_ring + UsedRing::kOpenLogMarkOffset;
  const Region* const region = FindRegion(address);
  struct stat status {};
  if (!queue.kick_event.IsOpen() || region == nullptr || fstat(region->file.get(), &status) != 0) return;
  // hugetlbfs does not support pwrite. Its st_blksize is the page size.
  const off_t offset = region->GetFileOffset(address);
  const off_t page_offset = offset % status.st_blksize;
  if (offset < 0 || offset >= status.st_size) return;
  void* const page =
      mmap(nullptr, status.st_blksize, PROT_WRITE, MAP_SHARED, region->file.get(), offset - page_offset);
  if (page == MAP_FAILED) return;
  static_cast<volatile uint8_t*>(page)[page_offset] = 0;
  munmap(page, status.st_blksize);
  MarkRangeDirty(address, 1);
}

void FrontendSettings::MarkRangeDirty(uint64_t address, uint64_t length) const {
  constexpr uint64_t kGuestBytesPerLogByte = 8 * DirtyLog::kPageSize;
  constexpr uint8_t kAllPages = 0xff;  // Setting a whole byte needs no atomic update.
  const Region* const region = FindRegion(address);
  if (region == nullptr || !log_ || !IsLogging()) return;
  const ByteRange guest_range{
      region->addresses.guest_address + (address - region->addresses.frontend_address), length};
  const uint64_t end_index = std::min((guest_range.end() - 1) / kGuestBytesPerLogByte + 1, log_->value.size);
  for (uint64_t index = guest_range.offset / kGuestBytesPerLogByte; index < end_index; ++index) {
    if (pwrite(log_->file.get(), &kAllPages, 1, static_cast<off_t>(log_->value.offset + index)) != 1) return;
  }
}

const FrontendSettings::Region* FrontendSettings::FindRegion(uint64_t address) const {
  const auto region = std::ranges::find_if(regions_, [address](const Region& candidate) {
    return address - candidate.addresses.frontend_address < candidate.addresses.size;
  });
  return region != regions_.end() ? &*region : nullptr;
}

std::optional<uint16_t> FrontendSettings::LoadRingIndex(uint64_t ring_address) const {
  static_assert(offsetof(vring_used, idx) == offsetof(vring_avail, idx));
  const Region* const region = FindRegion(ring_address);
  if (region == nullptr) return std::nullopt;
  uint16_t index = 0;
  if (pread(region->file.get(), &index, sizeof(index),
            region->GetFileOffset(ring_address + offsetof(vring_used, idx))) != sizeof(index))
    return std::nullopt;
  return index;
}

}  // namespace sidewinder::vhost_user
