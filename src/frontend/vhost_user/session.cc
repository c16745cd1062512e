#include "frontend/vhost_user/session.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include "base/status_macros.h"
#include "frontend/vhost_user/proxy_protocol.h"
#include "frontend/vhost_user/stateless_replies.h"

namespace sidewinder::vhost_user {

Session::Session(UringEventLoop& loop, VirtioBlockDevice& device, GuestTracker& tracker, uint64_t guest_id,
                 FileDescriptor socket, std::string name, Task close_callback)
    : loop_(loop),
      device_(device),
      tracker_(tracker),
      socket_(std::move(socket)),
      name_(std::move(name)),
      close_callback_(std::move(close_callback)),
      start_timer_(loop),
      log_timer_(loop),
      guest_{.id = guest_id} {
  guest_.dirty_log.SetObserver([this] { HandleLoggedWrite(); });
  WatchSocket();
}

void Session::WatchSocket() {
  watcher_.emplace(loop_, GetMessageSocket().get(), Readiness::kReadable, [this] { HandleInput(); });
  watcher_->SetEnabled(true);
}

Session::~Session() {
  // A QEMU that exits has either read the log or not completed its migration.
  if (is_log_open_ && HasPeerClosed()) CloseLog(/*is_drained=*/false);
}

void Session::ResumeQueues() {
  // Starting at a different queue each time shares the device's bounds between them.
  const auto first = queues_.upper_bound(last_resumed_index_);
  last_resumed_index_ = first != queues_.end() ? first->first : 0;
  const auto resume = [](auto& entry) {
    if (entry.second.server) entry.second.server->ProcessRequests();
  };
  std::for_each(first, queues_.end(), resume);
  std::for_each(queues_.begin(), first, resume);
}

void Session::ReportSizeChange() {
  // QEMU ignores the message while the device is stopped, and does not read the size after a reconnect.
  const bool is_started = !queues_.empty() && queues_.begin()->second.server;
  if (is_started && backend_socket_.IsOpen() && reported_capacity_ != device_.GetConfig().capacity)
    SendMessage(backend_socket_, MessageType::kBackendConfigChange, 0, "").IgnoreError();
}

bool Session::HasPeerClosed() const { return HasEvent(*frontend_socket_, POLLRDHUP); }

bool Session::HasStartedQueue() const {
  return std::ranges::any_of(queues_, [](const auto& entry) { return entry.second.server.has_value(); });
}

bool Session::MayGuestBeStopped() const {
  return std::ranges::all_of(queues_, [](const auto& entry) {
    return !entry.second.server || entry.second.server->MayGuestBeStopped();
  });
}

void Session::HandleLoggedWrite() {
  if (is_log_open_ && has_guest_run_with_log_) return;
  has_guest_run_with_log_ = !MayGuestBeStopped();
  // The source of a completed migration also reconnects with a log, which QEMU never reads.
  if (!has_guest_run_with_log_ && std::ranges::none_of(queues_, [](const auto& entry) {
        return entry.second.server && entry.second.server->HasTakenRequest();
      }))
    return;
  if (!std::exchange(is_log_open_, true)) tracker_.RecordLogStart(is_log_refilled_, connection_id_);
}

void Session::SetOpenLogMarks(bool is_set) {
  for (auto& [queue_index, queue] : queues_) {
    if (queue.server) queue.server->SetOpenLogMark(is_set);
  }
}

void Session::CloseLog(bool is_drained) {
  // A drained refill also replaces the log of a lost connection.
  if (is_log_open_ || (is_log_refilled_ && is_drained)) tracker_.RecordLogEnd(is_drained);
  is_log_open_ = is_log_refilled_ = has_guest_run_with_log_ = false;
}

void Session::CloseRefilledLogOnceRead() {
  constexpr Duration kPollInterval = 20ms;
  const auto is_log_unused = [this] { return is_log_refilled_ && !is_log_open_ && HasStartedQueue(); };
  if (!is_log_unused() || !reset_probe_) return;
  // QEMU clears only the bits of its memory.
  if (guest_.dirty_log.IsPageUnread(queues_.begin()->second.addresses.used_ring_guest_address))
    return log_timer_.Start(kPollInterval, [this] { CloseRefilledLogOnceRead(); });
  // A reset reads the log too, and then stops the queues.
  reset_probe_->WaitForMainLoop(backend_socket_, [this, is_log_unused] {
    if (!is_log_unused()) return;
    SetOpenLogMarks(false);
    CloseLog(/*is_drained=*/true);
  });
}

void Session::CloseLogAfterResetProbe() {
  // QEMU sends the region again at each start.
  inflight_region_ = {};
  if (const auto mapping = std::exchange(inflight_mapping_, {}).owner) mapping->ReplaceWithZeroPages();
  if (reset_probe_)
    reset_probe_->CheckForReset(backend_socket_,
                                [this](bool is_reset) { CloseLog(/*is_drained=*/!is_reset); });
}

void Session::HandleInput() {
  absl::StatusOr<std::optional<Message>> message = reader_.ReadMessage(GetMessageSocket());
  if (!message.ok()) return HandleEndOfInput(message.status());
  if (!message->has_value()) return;
  has_replied_ = false;
  absl::Status status = HandleMessage(**message);
  if ((*message)->needs_reply && !has_replied_ && !draining_queue_index_)
    status.Update(SendReply((*message)->type, EncodeValue<uint64_t>(status.ok() ? 0 : 1)));
  if (!status.ok()) Close(AddMessageType((*message)->type, status));
}

void Session::HandleEndOfInput(const absl::Status& reason) {
  // The proxy has lost nothing if it was between two messages, or waited for the reply to a stop.
  const bool can_take_over =
      &GetMessageSocket() != frontend_socket_ && (is_proxy_idle_ || draining_queue_index_);
  if (!can_take_over || HasPeerClosed()) return Close(reason);
  spdlog::warn("{} has lost its proxy, so its connection will end with this daemon", name_);
  is_proxy_lost_ = true;
  WatchSocket();
}

absl::Status Session::HandleMessage(Message& message) {
  if (draining_queue_index_)
    return absl::FailedPreconditionError("the previous message has not been answered");
  if (const auto payload = GetCapabilityReply(message.type)) return SendReply(message.type, *payload);
  switch (message.type) {
    case MessageType::kSetOwner:
      // A new device on the same connection adds all regions again, and removes none of its predecessor's.
      guest_.memory = std::make_shared<GuestMemory>();
      return absl::OkStatus();
    case MessageType::kResetOwner:
    case MessageType::kSetProtocolFeatures:
    case MessageType::kSetQueueError:
      return absl::OkStatus();
    case MessageType::kSetFeatures:
      return SetFeatures(message);
    case MessageType::kSetMemoryTable:
      return SetMemoryTable(message);
    case MessageType::kAddMemoryRegion:
    case MessageType::kRemoveMemoryRegion:
      return ChangeMemoryRegion(message);
    case MessageType::kSetLogBase:
      return SetLogBase(message);
    case MessageType::kSetQueueAddresses:
      return SetQueueAddresses(message);
    case MessageType::kSetQueueSize:
    case MessageType::kSetQueueBase:
    case MessageType::kSetQueueEnabled:
    case MessageType::kGetQueueBase:
      return HandleQueueValue(message);
    case MessageType::kSetQueueKick:
    case MessageType::kSetQueueCall:
      return HandleQueueEvent(message);
    case MessageType::kSetBackendSocket: {
      reset_probe_.reset();
      SW_ASSIGN_OR_RETURN(backend_socket_, message.TakeDescriptor());
      return absl::OkStatus();
    }
    case MessageType::kGetConfig:
      return SendConfig(message);
    case MessageType::kGetInflightRegion: {
      SW_ASSIGN_OR_RETURN(const Message reply, CreateInflightRegionReply(message));
      return SendReply(reply.type, reply.payload, reply.ListDescriptors());
    }
    case MessageType::kSetInflightRegion:
      return SetInflightRegion(message);
    default:
      return HandleProxyMessage(message);
  }
}

absl::Status Session::HandleProxyMessage(Message& message) {
  if (&GetMessageSocket() == frontend_socket_) return absl::UnimplementedError("not supported");
  switch (message.type) {
    case MessageType::kProxyState:
      return ResumeConnection(message);
    case MessageType::kProxyStop:
      tracker_.RecordStoppedGuest(guest_.ring_hash);
      return absl::OkStatus();
    case MessageType::kProxyBusy:
    case MessageType::kProxyIdle:
      is_proxy_idle_ = message.type == MessageType::kProxyIdle;
      return absl::OkStatus();
    case MessageType::kProxyError:
      return absl::InvalidArgumentError(message.payload);
    default:
      return absl::UnimplementedError("not supported");
  }
}

absl::Status Session::ResumeConnection(Message& message) {
  SW_ASSIGN_OR_RETURN(const auto state, message.TakeValue<ProxyState>());
  connection_id_ = state.connection_id;
  is_reconnect_ = state.is_first_connection == 0;
  is_run_state_known_ = state.is_run_state_known != 0;
  has_log_ = state.has_complete_log != 0;
  is_log_open_ = tracker_.ResumeLog(connection_id_);
  // Without a peer, no migration can bring a VM here.
  return SendReply(message.type,
                   EncodeValue(ProxyPermissions{.may_answer_first_start = !tracker_.HasPeer()}));
}

absl::Status Session::SetFeatures(Message& message) {
  SW_ASSIGN_OR_RETURN(guest_.features, message.TakeValue<uint64_t>());
  const bool is_logging = (guest_.features & kLogAllFeature) != 0;
  guest_.dirty_log.SetEnabled(is_logging);
  if (!is_logging) {
    SetOpenLogMarks(false);
    CloseLog(/*is_drained=*/false);
    tracker_.RecordDisabledLog(guest_.id);
  }
  if (!tracker_.MayStart(guest_.id)) WaitUntilGuestMayStart(0ns);
  return absl::OkStatus();
}

void Session::WaitUntilGuestMayStart(Duration waited_duration) {
  constexpr Duration kPollInterval = 5ms;
  constexpr Duration kWarningDelay = 1s;
  const bool may_start = tracker_.MayStart(guest_.id);
  watcher_->SetEnabled(may_start);
  if (may_start) return;
  if (waited_duration == kWarningDelay) {
    tracker_.RecordBlockedStart();
    spdlog::warn(
        "{} does not start: QEMU may have lost the dirty log of the migration's source, and with it guest "
        "memory. Unless that host confirms the log, kill this QEMU and resume the source",
        name_);
  }
  start_timer_.Start(kPollInterval, [this, duration = waited_duration + kPollInterval] {
    HasPeerClosed() ? Close(absl::UnavailableError("the front end has closed the connection"))
                    : WaitUntilGuestMayStart(duration);
  });
}

absl::Status Session::SetMemoryTable(Message& message) {
  SW_ASSIGN_OR_RETURN(const auto table, message.TakeValue<MemoryTableHeader>());
  auto memory = std::make_shared<GuestMemory>();
  for (uint32_t index = 0; index < table.region_count; ++index) {
    SW_ASSIGN_OR_RETURN(const auto region, message.TakeValue<MemoryRegion>());
    SW_ASSIGN_OR_RETURN(const FileDescriptor file, message.TakeDescriptor());
    SW_RETURN_IF_ERROR(memory->AddRegion(region, file));
  }
  guest_.memory = std::move(memory);
  return absl::OkStatus();
}

absl::Status Session::ChangeMemoryRegion(Message& message) {
  SW_ASSIGN_OR_RETURN(const auto payload, message.TakeValue<SingleMemoryRegion>());
  auto memory = std::make_shared<GuestMemory>(*guest_.memory);
  if (message.type == MessageType::kRemoveMemoryRegion) {
    SW_RETURN_IF_ERROR(memory->RemoveRegion(payload.region));
  } else {
    SW_ASSIGN_OR_RETURN(const FileDescriptor file, message.TakeDescriptor());
    SW_RETURN_IF_ERROR(memory->AddRegion(payload.region, file));
  }
  guest_.memory = std::move(memory);
  // QEMU resizes a region by removing and adding it, and a valid request can arrive in between.
  for (auto& [queue_index, queue] : queues_) {
    if (queue.server) queue.server->RetryAfterFailure();
  }
  return absl::OkStatus();
}

absl::Status Session::SetLogBase(Message& message) {
  SW_ASSIGN_OR_RETURN(const auto region, message.TakeValue<FileRegion>());
  SW_ASSIGN_OR_RETURN(const FileDescriptor file, message.TakeDescriptor());
  SW_ASSIGN_OR_RETURN(SharedMapping bitmap, MapFileRegion(file, region));
  // QEMU discards the log of a lost connection without reading it, so any page may have an unreported write.
  if (!std::exchange(has_log_, true) && is_reconnect_ && (guest_.features & kLogAllFeature) != 0) {
    constexpr uint64_t kMaxFilledLogSize = 256 * kMiB;  // For 8 TiB of guest addresses.
    if (region.size > kMaxFilledLogSize)
      return absl::InvalidArgumentError(
          fmt::format("log size={} exceeds {}", region.size, kMaxFilledLogSize));
    std::ranges::fill(bitmap.bytes, 0xff);
    is_log_refilled_ = true;
    log_timer_.Start(0ns, [this] { CloseRefilledLogOnceRead(); });
  }
  guest_.dirty_log.SetBitmap(std::move(bitmap));
  return SendReply(message.type, EncodeValue<uint64_t>(0));
}

absl::Status Session::SetQueueAddresses(Message& message) {
  SW_ASSIGN_OR_RETURN(const auto addresses, message.TakeValue<QueueAddresses>());
  SW_ASSIGN_OR_RETURN(Queue* const queue, GetQueue(addresses.queue_index));
  queue->addresses = addresses;
  if (queue->server) queue->server->virtqueue().UpdateLogging(addresses);
  return absl::OkStatus();
}

absl::Status Session::HandleQueueValue(Message& message) {
  SW_ASSIGN_OR_RETURN(const auto payload, message.TakeValue<QueueValue>());
  SW_ASSIGN_OR_RETURN(Queue* const queue, GetQueue(payload.queue_index));
  if (message.type == MessageType::kGetQueueBase) return StopQueue(payload.queue_index);
  if (message.type == MessageType::kSetQueueSize) {
    queue->size = payload.value;
  } else if (message.type == MessageType::kSetQueueBase) {
    SetBaseIndex(payload.queue_index, payload.value);
  } else {
    queue->is_enabled = payload.value != 0;
    if (queue->server) queue->server->SetEnabled(queue->is_enabled);
  }
  return absl::OkStatus();
}

void Session::SetBaseIndex(uint32_t queue_index, uint16_t base_index) {
  constexpr uint64_t kMultiplier = 0x100000001b3;
  queues_.at(queue_index).base_index = base_index;
  guest_.ring_hash = 1;
  for (const auto& [index, queue] : queues_) {
    if (queue.base_index != 0)
      guest_.ring_hash = guest_.ring_hash * kMultiplier + (index << 16 | queue.base_index);
  }
}

absl::Status Session::HandleQueueEvent(Message& message) {
  SW_ASSIGN_OR_RETURN(const uint64_t payload, message.TakeValue<uint64_t>());
  const uint32_t queue_index = payload & kQueueIndexMask;
  SW_ASSIGN_OR_RETURN(Queue* const queue, GetQueue(queue_index));
  FileDescriptor event = message.TakeDescriptor().value_or(FileDescriptor());
  fcntl(event.get(), F_SETFL, O_NONBLOCK);
  if (message.type == MessageType::kSetQueueKick) {
    SW_RETURN_IF_ERROR(StartQueue(queue_index, std::move(event)));
  } else {
    queue->call_event = EventDescriptor(std::move(event));
  }
  // An interrupt may have been lost with the previous process or the previous descriptor.
  if (queue->server) queue->call_event.Signal();
  return absl::OkStatus();
}

absl::Status Session::StartQueue(uint32_t queue_index, FileDescriptor kick_event) {
  Queue& queue = queues_.at(queue_index);
  if (queue.server || !kick_event.IsOpen()) {
    return absl::FailedPreconditionError(
        fmt::format("queue_index={} is already started or has no kick descriptor", queue_index));
  }
  std::optional<InflightLog> inflight_log;
  if (queue_index < inflight_region_.queue_count)
    inflight_log.emplace(inflight_mapping_, inflight_region_.queue_size, queue_index);
  const bool is_reconnect = !is_run_state_known_ && !queue.was_started &&
                            (is_reconnect_ || (inflight_log && inflight_log->IsInitialized()));
  SW_ASSIGN_OR_RETURN(auto virtqueue,
                      Virtqueue::Create(guest_, queue.size, queue.addresses, std::move(inflight_log)));
  SW_RETURN_IF_ERROR(CheckGuestMemory(queue, *virtqueue));
  // A restored guest may know an older size than its QEMU.
  if (!has_started_queue_ && queue.base_index != 0 && !tracker_.HasPeer()) reported_capacity_ = 0;
  tracker_.RecordQueueStart(guest_.id);
  queue.was_started = has_started_queue_ = true;
  queue.server.emplace(loop_, device_, tracker_, guest_, std::move(virtqueue), std::move(kick_event),
                       queue.call_event, fmt::format("{} queue_index={}", name_, queue_index));
  is_reconnect ? queue.server->RecordReconnect() : tracker_.RecordRunningGuest(guest_.id);
  // QEMU reads the log only after the last queue's drain, so that one needs the mark too.
  queue.server->SetMarkCallback([this] { SetOpenLogMarks(true); });
  if (!guest_.dirty_log.IsEnabled()) queue.server->SetOpenLogMark(false);
  queue.server->SetEnabled(queue.is_enabled || (guest_.features & kProtocolFeaturesFeature) == 0);
  if (queue_index == 0) ReportSizeChange();
  return absl::OkStatus();
}

absl::Status Session::CheckGuestMemory(const Queue& queue, const Virtqueue& virtqueue) {
  if (!has_started_queue_) {
    is_first_start_ = tracker_.IsBeforeFirstStart(guest_.id);
    requires_new_queues_ = tracker_.RequiresNewQueues(guest_.id);
  }
  // With a log, the mark may be from this process's own migration.
  const bool has_missed_drain =
      is_first_start_ && virtqueue.HasOpenLogMark() && !guest_.dirty_log.IsEnabled();
  if (!has_missed_drain && (!requires_new_queues_ || queue.base_index == 0)) return absl::OkStatus();
  tracker_.RecordLostLog();
  return absl::DataLossError(
      "the VM was saved or migrated while its daemon and proxy were down, and may lack guest memory. Kill it "
      "and boot it");
}

absl::Status Session::StopQueue(uint32_t queue_index) {
  Queue& queue = queues_.at(queue_index);
  draining_queue_index_.reset();
  is_first_start_ = requires_new_queues_ = false;
  if (!queue.server)
    return SendReply(MessageType::kGetQueueBase, EncodeValue(QueueValue{queue_index, queue.base_index}));
  draining_queue_index_ = queue_index;
  // QEMU also stops the device before it exits, and the VM's other copy may resume while the write waits.
  if (has_held_write_()) {
    for (auto& [index, other_queue] : queues_) {
      if (other_queue.server) other_queue.server->AbandonRequests();
    }
    device_.CancelHeldRequests();
  }
  queue.server->Drain([this, &queue, queue_index](uint16_t next_available_index) {
    SetBaseIndex(queue_index, next_available_index);
    queue.server.reset();
    const bool may_have_migrated = is_log_refilled_ && !has_guest_run_with_log_;
    if (!HasStartedQueue()) {
      tracker_.RecordStoppedGuest(guest_.ring_hash);
      if (!may_have_migrated) CloseLog(/*is_drained=*/true);
    }
    if (const absl::Status status = StopQueue(queue_index); !status.ok()) return Close(status);
    if (!HasStartedQueue() && may_have_migrated) CloseLogAfterResetProbe();
  });
  return absl::OkStatus();
}

absl::Status Session::SendConfig(Message& message) {
  SW_ASSIGN_OR_RETURN(const auto header, message.TakeValue<ConfigHeader>());
  if (header.size != message.payload.size())
    return absl::InvalidArgumentError(fmt::format("size={} does not match the payload", header.size));
  virtio_blk_config config = device_.GetConfig();
  if (!has_started_queue_ && std::exchange(is_reconnect_, false)) {
    const uint64_t initial_size = tracker_.RecordNewGuest(guest_.id, config.capacity * kSectorSize);
    if (backend_socket_.IsOpen()) config.capacity = initial_size / kSectorSize;
  }
  if (header.offset == 0 && std::exchange(reported_capacity_, uint64_t{config.capacity}) != config.capacity)
    tracker_.RecordReportedSize(config.capacity * kSectorSize);
  // Fields of later versions of the specification read as zero.
  std::string bytes = EncodeValue(config).erase(0, header.offset);
  bytes.resize(header.size);
  return SendReply(message.type, EncodeValue(header) + bytes);
}

absl::Status Session::SetInflightRegion(Message& message) {
  SW_ASSIGN_OR_RETURN(inflight_region_, message.TakeValue<InflightRegion>());
  // QEMU repeats its own queue size, so only the region's size shows the layout.
  inflight_region_.queue_size = std::min<uint64_t>(
      Virtqueue::kMaxSize, InflightLog::GetMaxQueueSize(inflight_region_.file_region.size /
                                                        std::max<uint16_t>(inflight_region_.queue_count, 1)));
  SW_ASSIGN_OR_RETURN(const uint64_t size, GetInflightRegionSize(inflight_region_));
  SW_ASSIGN_OR_RETURN(const FileDescriptor file, message.TakeDescriptor());
  SW_ASSIGN_OR_RETURN(inflight_mapping_,
                      MapFileRegion(file, {.size = size, .offset = inflight_region_.file_region.offset}));
  reset_probe_.reset();
  if ((guest_.features & kLogAllFeature) != 0) reset_probe_.emplace(loop_, file);
  return absl::OkStatus();
}

absl::StatusOr<Session::Queue*> Session::GetQueue(uint32_t queue_index) {
  SW_RETURN_IF_ERROR(VirtioBlockDevice::CheckQueueIndex(queue_index));
  return &queues_[queue_index];
}

absl::Status Session::SendReply(MessageType type, const std::string& payload,
                                std::span<const int> descriptors) {
  has_replied_ = true;
  return SendMessage(GetMessageSocket(), type, kReplyFlag, payload, descriptors);
}

void Session::Close(const absl::Status& reason) {
  spdlog::log(absl::IsUnavailable(reason) ? spdlog::level::info : spdlog::level::warn, "{} disconnected: {}",
              name_, std::string(reason.message()));
  std::exchange(close_callback_, nullptr)();
}

}  // namespace sidewinder::vhost_user
