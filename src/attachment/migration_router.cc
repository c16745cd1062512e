#include "attachment/migration_router.h"

#include <spdlog/spdlog.h>

namespace sidewinder {
namespace {

constexpr Duration kRetryInterval = 100ms;
constexpr Duration kIdlePollInterval = 1s;
// After the owner has been silent, or has refused reads, for this long, a read requests a handover too.
constexpr Duration kForwardingTimeout = 1s;
constexpr Duration kServerReplyLifetime = 1s;

}  // namespace

void MigrationRouter::SetLocalDevice(BlockDevice* device) {
  if (std::exchange(local_device_, device) != nullptr && device == nullptr) resume_detector_.RecordRelease();
  guest_history_.SetOwner(device != nullptr);
  if (device == nullptr) return SchedulePoll();
  ResetOwnerExchange();
  client_scope_.Reset();
  is_requesting_handover_ = false;
  server_reply_time_ = {};
  poll_timer_.Cancel();
  read_retry_timer_.Cancel();
  handover_retry_timer_.Cancel();
  for (auto& [call_id, reads] : std::exchange(forwarded_reads_, {}))
    std::ranges::move(reads, std::back_inserter(waiting_reads_));
  for (WaitingRead& read : std::exchange(waiting_reads_, {})) {
    selected_client_ = read.client;
    if (read.callback) Read(read.range, std::move(read.callback));
  }
  SubmitOrderedWrites();
}

void MigrationRouter::SetPeer(const std::string& host) {
  guest_history_.SetPeer(host);
  waiting_writers_.SetMigrating(!host.empty());
  // A new peer begins a new migration.
  if (!peer_host_.empty() && peer_host_ != host) resume_detector_.SetMigrating(false);
  resume_detector_.SetMigrating(!host.empty());
  for (Task& callback : std::exchange(early_callbacks_, std::nullopt).value_or(std::vector<Task>())) {
    loop_.Post(scope_.Bind(
        [this, callback = std::move(callback)]() mutable { SynchronizeWithPeer(std::move(callback)); }));
  }
  if (peer_host_ == host) return;
  ResetOwnerExchange();
  peer_writes_ = PeerWrites(waiting_writers_.GetWriteTimeBound());
  waiting_writers_.ApplyPeerState({});
  for (WaitingWrite& write : waiting_writes_) {
    if (!IsUnordered(write)) continue;
    owner_.RecordDiscardedWrites(1, "the other host has left without learning of them");
    write.remaining = {};
    write.close_time.reset();
  }
  peer_host_ = host;
  SynchronizeWithPeer([] {});
  SchedulePoll();
}

void MigrationRouter::SynchronizeWithPeer(Task callback) {
  if (early_callbacks_) return early_callbacks_->push_back(std::move(callback));
  peer_host_.empty() ? callback() : peer_link_.Synchronize(std::move(callback));
}

PeerVmState MigrationRouter::GetPeerVmState() const {
  if (peer_host_.empty()) return PeerVmState::kNone;
  if (!peer_link_.IsSynchronized()) return PeerVmState::kUnknown;
  return has_peer_vm_ ? PeerVmState::kPresent : PeerVmState::kNone;
}

pb::PeerState MigrationRouter::BuildPeerState() {
  owner_.FlushRequests(/*includes_all=*/false);
  pb::PeerState state;
  state.set_size_bytes(size_);
  state.set_supports_final_writes(true);  // Only 2.0.1 reads it.
  if (local_device_ != nullptr) state.set_server_silence_microseconds(owner_.GetServerSilence() / 1us);
  for (const WaitingWrite& write : waiting_writes_) {
    if (state.held_writes_size() == kMaxPeerRangeCount) break;
    AppendPeerRange(*state.mutable_held_writes(), write.range, write.id);
    pb::PeerRange& entry = *state.mutable_held_writes()->rbegin();
    entry.set_age_microseconds((loop_.GetTime() - write.arrival_time) / 1us);
    entry.set_is_final(write.close_time.has_value());
  }
  state.set_has_vm(owner_.HasVm());
  waiting_writers_.AddToState(state);
  resume_detector_.AddToState(state);
  peer_writes_.AddOverwrittenRanges(state);
  *state.mutable_guest_report() = guest_history_.report();
  state.mutable_guest_report()->set_last_write_sequence(owner_.GetLastWriteSequence());
  return state;
}

void MigrationRouter::ApplyPeerState(const pb::PeerState& state) {
  if (local_device_ != nullptr && !owner_exchange_time_) owner_exchange_time_ = loop_.GetTime();
  // A write that this host has already received may be older than the peer's, and must not replace it.
  is_flushing_ = peer_writes_.HasUnknownWrite(state);
  if (is_flushing_) owner_.FlushRequests(/*includes_all=*/true);
  is_flushing_ = false;
  peer_writes_.ApplyState(state, loop_.GetTime());
  waiting_writers_.ApplyPeerState(state);
  if (const auto guest_id = resume_detector_.ApplyPeerState(state)) owner_.RevokeProcess(*guest_id);
  FailSupersededWrites();
  ApplyOverwrittenRanges(state);
  if (state.has_guest_report()) guest_history_.ApplyPeerReport(state.guest_report());
  has_peer_vm_ = state.has_vm();
  peer_server_silence_ =
      loop_.GetTime() - DecodePeerAge(state.server_silence_microseconds(), loop_.GetTime());
  owner_.HandlePeerSize(state.size_bytes());
}

void MigrationRouter::ApplyOverwrittenRanges(const pb::PeerState& state) {
  const auto overwritten_ranges = DecodePeerRanges(state.overwritten_ranges());
  // The list is in the order of the ids, so a full one may lack ranges from its last id on.
  const bool is_truncated = state.overwritten_ranges_size() >= kMaxPeerRangeCount;
  for (WaitingWrite& write : std::exchange(waiting_writes_, {})) {
    if (is_truncated && write.id >= state.overwritten_ranges(kMaxPeerRangeCount - 1).write_id()) {
      FailUntrackedWrite(std::move(write.callback));
      continue;
    }
    for (auto [entry, end] = overwritten_ranges.equal_range(write.id); entry != end; ++entry)
      write.remaining.Remove(entry->second);
    waiting_writes_.push_back(std::move(write));
  }
}

void MigrationRouter::FailUntrackedWrite(StatusCallback callback) {
  loop_.Post(scope_.Bind(std::bind_front(
      std::move(callback),
      absl::FailedPreconditionError(fmt::format(
          "the hosts cannot order the write: an exchange lists at most {} ranges", kMaxPeerRangeCount)))));
}

bool MigrationRouter::IsBacklogged() const {
  constexpr size_t kReservedWriteCount =
      1024;  // A backlog still admits one request per connection and queue.
  return local_device_ != nullptr ? local_device_->IsBacklogged()
                                  : waiting_writes_.size() + kReservedWriteCount >= kMaxPeerRangeCount;
}

void MigrationRouter::SupersedeWaitingClients() {
  waiting_writers_.SupersedeAll();
  FailSupersededWrites();
}

void MigrationRouter::FailSupersededWrites() {
  for (WaitingWrite& write : std::exchange(waiting_writes_, {})) {
    if (!FailIfSuperseded(write.client, write.callback)) waiting_writes_.push_back(std::move(write));
  }
}

bool MigrationRouter::FailIfSuperseded(ClientId client, StatusCallback& callback) {
  if (!waiting_writers_.IsSuperseded(client) && !resume_detector_.IsRevoked(client)) return false;
  loop_.Post(scope_.Bind(std::bind_front(
      std::move(callback), absl::FailedPreconditionError("the other host has resumed writing"))));
  return true;
}

void MigrationRouter::RegisterClient(ClientId client, uint64_t process_id, ClientKind kind, bool is_reconnect,
                                     bool has_later_vm) {
  waiting_writers_.AddClient(client, process_id, IsVm(kind));
  if (IsVm(kind))
    resume_detector_.AddClient(client, process_id,
                               {kind, is_reconnect, has_later_vm, /*is_on_owner=*/local_device_ != nullptr});
}

void MigrationRouter::RemoveClient(ClientId client) {
  resume_detector_.RemoveClient(client);
  waiting_writers_.RemoveClient(client);
  for (WaitingWrite& write : waiting_writes_) {
    if (write.client != client || write.close_time) continue;
    write.close_time = loop_.GetTime();
    write.min_close_time = waiting_writers_.GetMinInputTime();
  }
  SchedulePoll();
}

void MigrationRouter::CancelClientRequests(ClientId client) {
  std::deque<WaitingRead> cancelled_reads = ExtractClientRequests(waiting_reads_, client);
  // The calls stay, since the owner still runs them.
  for (auto& [call_id, reads] : forwarded_reads_) {
    for (WaitingRead& read : reads) {
      if (read.client == client && read.callback)
        cancelled_reads.push_back({client, read.range, std::exchange(read.callback, nullptr)});
    }
  }
  for (WaitingWrite& write : ExtractClientRequests(waiting_writes_, client))
    write.callback(MakeDisconnectedError());
  for (WaitingRead& read : cancelled_reads) read.callback(MakeDisconnectedError());
}

template <typename Callback>
bool MigrationRouter::RefuseIfOutOfRange(ByteRange range, Callback& callback) {
  if (range.FitsIn(size_)) return false;
  const absl::Status error = absl::InvalidArgumentError(
      fmt::format("offset={} length={} exceeds size={}", range.offset, range.length, size_));
  loop_.Post(scope_.Bind([error, callback = std::move(callback)]() mutable { callback(error); }));
  return true;
}

void MigrationRouter::Read(ByteRange range, ResultCallback<BufferList> callback) {
  if (RefuseIfOutOfRange(range, callback)) return;
  if (local_device_ != nullptr) {
    local_device_->SelectClient(selected_client_);
    return local_device_->Read(range, std::move(callback));
  }
  if (!HasReads()) {
    read_progress_time_ = loop_.GetTime();
    first_failure_time_.reset();
  }
  waiting_reads_.push_back({selected_client_, range, std::move(callback)});
  ForwardReads();
  SchedulePoll();
}

void MigrationRouter::Write(uint64_t offset, Buffer data, StatusCallback callback) {
  const ByteRange range{offset, data.size()};
  RouteWrite(range, std::move(data), std::move(callback));
}

void MigrationRouter::WriteZeroes(ByteRange range, StatusCallback callback) {
  RouteWrite(range, {}, std::move(callback));
}

void MigrationRouter::GetAllocatedRanges(ByteRange range, ResultCallback<std::vector<ByteRange>> callback) {
  if (RefuseIfOutOfRange(range, callback)) return;
  if (local_device_ != nullptr) {
    local_device_->SelectClient(selected_client_);
    return local_device_->GetAllocatedRanges(range, std::move(callback));
  }
  // "May hold data" is always a correct answer.
  loop_.Post(
      scope_.Bind([range, callback = std::move(callback)]() mutable { callback(std::vector{range}); }));
}

void MigrationRouter::RouteWrite(ByteRange range, Buffer data, StatusCallback callback) {
  if (FailIfSuperseded(selected_client_, callback)) return;
  if (peer_host_.empty()) {
    waiting_writers_.RecordUntrackedWrite();
  } else {
    callback = TrackWrite(range, std::move(callback));
  }
  if (local_device_ != nullptr) {
    for (WaitingWrite& write : waiting_writes_) write.remaining.Remove(range);
    if (owner_exchange_time_) return SubmitRepeatableWrite(range, std::move(data), std::move(callback));
    return SubmitWrite(selected_client_, range, std::move(data), std::move(callback));
  }
  if (!peer_host_.empty() && waiting_writes_.size() >= kMaxPeerRangeCount)
    return FailUntrackedWrite(std::move(callback));
  if (waiting_writes_.empty()) peer_link_.Synchronize();
  waiting_writes_.push_back({selected_client_, loop_.GenerateRandom(), range, std::move(data),
                             std::move(callback), RangeSet(std::span(&range, 1)),
                             waiting_writers_.GetInputTime()});
  SchedulePoll();
  RequestHandoverIfNeeded();
}

void MigrationRouter::SubmitWrite(ClientId client, ByteRange range, Buffer data, StatusCallback callback) {
  if (RefuseIfOutOfRange(range, callback)) return;
  guest_history_.RecordWrite();
  if (!peer_host_.empty() && resume_detector_.RecordSubmittedWrite(client)) peer_link_.Synchronize();
  local_device_->SelectClient(client);
  if (data.empty()) return local_device_->WriteZeroes(range, std::move(callback));
  local_device_->Write(range.offset, std::move(data), std::move(callback));
}

void MigrationRouter::SubmitRepeatableWrite(ByteRange range, Buffer data, StatusCallback callback) {
  // With that arrival time it precedes every write that the peer runs next, as it does if it runs now.
  const auto entry =
      running_writes_.insert(running_writes_.end(), {selected_client_, 0, range, data, std::move(callback),
                                                     RangeSet(std::span(&range, 1)), *owner_exchange_time_});
  SubmitWrite(selected_client_, range, std::move(data), [this, entry](const absl::Status& status) {
    std::for_each(running_writes_.begin(), entry,
                  [&](WaitingWrite& earlier_write) { earlier_write.remaining.Remove(entry->range); });
    StatusCallback client_callback = std::move(entry->callback);
    running_writes_.erase(entry);
    if (client_callback) client_callback(status);
  });
}

void MigrationRouter::ResetOwnerExchange() {
  owner_exchange_time_.reset();
  for (WaitingWrite& write : running_writes_) write.client = nullptr;
}

void MigrationRouter::RequeueFinalWrites() {
  for (auto write = running_writes_.rbegin(); write != running_writes_.rend(); ++write) {
    if (owner_.GetConnectionState(write->client) != ConnectionState::kFinal ||
        waiting_writes_.size() >= kMaxPeerRangeCount)
      continue;
    WaitingWrite& held_write = waiting_writes_.emplace_front(std::exchange(*write, {}));
    held_write.id = loop_.GenerateRandom();
    // So it is unordered until an exchange has announced it.
    held_write.close_time = loop_.GetTime();
    held_write.min_close_time = loop_.GetTime() - PeerLink::kExchangeTimeout;
  }
  SchedulePoll();
}

void MigrationRouter::SubmitWaitingWrite(WaitingWrite write) {
  const std::vector<ByteRange> parts = write.remaining.GetRuns();
  if (write.close_time && parts != std::vector{write.range})
    owner_.RecordDiscardedWrites(1, "another client may have written the same range since");
  if (parts.empty())
    return loop_.Post(scope_.Bind(std::bind_front(std::move(write.callback), absl::OkStatus())));
  const auto finish_part = JoinCallbacks(parts.size(), std::move(write.callback));
  for (const ByteRange part : parts) {
    SubmitWrite(
        write.client, part,
        write.data.empty() ? Buffer() : write.data.Slice(part.offset - write.range.offset, part.length),
        finish_part);
  }
}

bool MigrationRouter::IsUnordered(const WaitingWrite& write) const {
  // Without an answer, the peer admits a connection or acknowledges an overwrite only after this timeout.
  const auto has_expired = [this](MonotonicTime time) {
    return loop_.GetTime() >= time + PeerLink::kExchangeTimeout;
  };
  return write.close_time && !peer_host_.empty() && has_expired(write.min_close_time) &&
         (*write.close_time >= peer_link_.confirmed_time() || has_expired(peer_link_.last_start_time()));
}

void MigrationRouter::SubmitOrderedWrites() {
  for (WaitingWrite& write : std::exchange(waiting_writes_, {})) {
    if (IsUnordered(write)) {
      waiting_writes_.push_back(std::move(write));
      continue;
    }
    for (WaitingWrite& earlier_write : waiting_writes_) earlier_write.remaining.Remove(write.range);
    SubmitWaitingWrite(std::move(write));
  }
  SchedulePoll();
}

StatusCallback MigrationRouter::TrackWrite(ByteRange range, StatusCallback callback) {
  if (waiting_writers_.StartWrite(selected_client_, /*is_held=*/local_device_ == nullptr,
                                  resume_detector_.IsUnwrittenDestination(selected_client_)))
    ReportOverwrite([] {});
  resume_detector_.StartWrite(selected_client_);
  return [this, range, client = selected_client_,
          arrival_time = is_flushing_ ? peer_writes_.latest_arrival_time() + 1ns : loop_.GetTime(),
          callback = std::move(callback)](const absl::Status& status) mutable {
    waiting_writers_.FinishWrite(client);
    resume_detector_.FinishWrite(client);
    if (!status.ok() || !peer_writes_.RecordWrite(range, arrival_time)) return callback(status);
    // The acknowledgement waits for the peer, since a restart of this daemon would lose the record.
    ReportOverwrite(std::bind_front(std::move(callback), status));
  };
}

void MigrationRouter::ReportOverwrite(Task callback) {
  ++unreported_overwrite_count_;
  SynchronizeWithPeer([this, callback = std::move(callback)]() mutable {
    --unreported_overwrite_count_;
    callback();
  });
}

void MigrationRouter::ForwardReads() {
  if (read_retry_timer_.IsPending()) return;
  while (!waiting_reads_.empty() && forwarded_reads_.size() < kMaxForwardedReadCount) {
    const uint64_t call_id = next_call_id_++;
    std::vector<WaitingRead>& reads = forwarded_reads_[call_id];
    std::vector<ByteRange> ranges;
    uint64_t byte_count = 0;
    do {
      reads.push_back(std::move(waiting_reads_.front()));
      waiting_reads_.pop_front();
      byte_count += ranges.emplace_back(reads.back().range).length;
    } while (peer_link_.IsSynchronized() && !reads.back().needs_own_call && !waiting_reads_.empty() &&
             !waiting_reads_.front().needs_own_call && ranges.size() < kMaxPeerRangeCount &&
             byte_count + waiting_reads_.front().range.length <= kMaxTransferSize);
    client_.ReadFromOwner(
        ranges, client_scope_.Bind(std::bind_front(&MigrationRouter::HandleForwardedReads, this, call_id)));
  }
}

void MigrationRouter::HandleForwardedReads(uint64_t call_id, const absl::StatusOr<BufferList>& data) {
  std::vector<WaitingRead> reads = std::move(forwarded_reads_.extract(call_id).mapped());
  // The owner reports an I/O error as DataLoss. Any other error concerns the call or the ownership.
  const bool has_io_error = absl::IsDataLoss(data.status());
  if (data.ok() || has_io_error) {
    read_progress_time_ = loop_.GetTime();
    first_failure_time_.reset();
  } else {
    spdlog::debug("retrying a forwarded read: {}", data.status().ToString());
    read_retry_timer_.Start(kRetryInterval, [this] { ForwardReads(); });
    if (!first_failure_time_) first_failure_time_ = loop_.GetTime();
  }
  if (!data.ok() && (!has_io_error || reads.size() > 1)) {
    for (WaitingRead& read : std::exchange(reads, {})) {
      read.needs_own_call = has_io_error;
      if (read.callback) waiting_reads_.push_front(std::move(read));
    }
  }
  ForwardReads();
  size_t buffer_index = 0;
  uint64_t buffer_offset = 0;
  for (WaitingRead& read : reads) {
    absl::StatusOr<BufferList> result = BufferList();
    if (!data.ok()) result = data.status();
    for (uint64_t missing_size = read.range.length; data.ok() && missing_size > 0;) {
      const Buffer& buffer = (*data)[buffer_index];
      const uint64_t size = std::min<uint64_t>(missing_size, buffer.size() - buffer_offset);
      result->push_back(buffer.Slice(buffer_offset, size));
      missing_size -= size;
      buffer_offset += size;
      if (buffer_offset < buffer.size()) continue;
      ++buffer_index;
      buffer_offset = 0;
    }
    if (read.callback) read.callback(std::move(result));
  }
}

// A standby's polls announce its writes, fetch the size, and tell a slow owner from a silent one.
void MigrationRouter::SchedulePoll() {
  // Repeating what the peer knows would slow the handovers of a host with many volumes.
  const bool is_idle = !HasReads() && !IsReportingResume() &&
                       std::ranges::all_of(waiting_writes_, [this](const WaitingWrite& write) {
                         return !write.close_time && peer_link_.IsSynchronized() &&
                                write.arrival_time <= peer_link_.last_start_time();
                       });
  const Duration delay = is_idle ? kIdlePollInterval : kRetryInterval;
  if (local_device_ != nullptr && is_idle) return;
  if (poll_timer_.IsPending() && poll_time_ <= loop_.GetTime() + delay) return;
  poll_time_ = loop_.GetTime() + delay;
  poll_timer_.Start(delay, [this] {
    SynchronizeWithPeer([] {});
    local_device_ != nullptr ? SubmitOrderedWrites() : RequestHandoverIfNeeded();
    SchedulePoll();
  });
}

std::string_view MigrationRouter::GetWaitReason() const {
  if (!HasWriteAwaitingHandover()) return "";
  if (IsReportingResume()) {
    return "the handover waits for the other host to learn that a VM has resumed here. If its QEMU is not in "
           "use, detach that host";
  }
  return waiting_writers_.GetWaitReason(peer_link_.last_reply_time());
}

Duration MigrationRouter::GetOldestWait() const {
  if (local_device_ != nullptr) return {};  // An owner holds only the writes of closed connections.
  const MonotonicTime current_time = loop_.GetTime();
  MonotonicTime start_time = HasAwaitedRead() ? read_progress_time_ : current_time;
  for (const WaitingWrite& write : waiting_writes_) {
    if (!write.close_time) start_time = std::min(start_time, write.arrival_time);
  }
  return current_time - start_time;
}

bool MigrationRouter::HasAwaitedRead() const {
  return !waiting_reads_.empty() || std::ranges::any_of(forwarded_reads_, [](const auto& call) {
    return std::ranges::any_of(call.second, [](const WaitingRead& read) { return read.callback != nullptr; });
  });
}

bool MigrationRouter::NeedsHandover() const {
  if (HasWriteAwaitingHandover() && !waiting_writers_.GetWaitReason(peer_link_.last_reply_time()).empty())
    return false;
  if (std::ranges::any_of(waiting_writes_, [this](const WaitingWrite& write) { return !IsUnordered(write); }))
    return true;
  // An owner that no server answers is as useless as a silent one.
  const MonotonicTime start_time =
      std::min(first_failure_time_.value_or(MonotonicTime::max()),
               std::max(read_progress_time_, peer_link_.last_reply_time() - peer_server_silence_));
  return HasAwaitedRead() && loop_.GetTime() >= start_time + kForwardingTimeout;
}

void MigrationRouter::RequestHandoverIfNeeded() {
  if (is_requesting_handover_ || !NeedsHandover()) return;
  is_requesting_handover_ = true;
  const auto retry = [this] {
    is_requesting_handover_ = false;
    RequestHandoverIfNeeded();
  };
  // A host that cannot open the volume must not take it from one that serves it.
  if (loop_.GetTime() >= server_reply_time_ + kServerReplyLifetime) {
    return owner_.ProbeServers(client_scope_.Bind([this, retry](bool is_reachable) {
      if (is_reachable) server_reply_time_ = loop_.GetTime();
      retry();
    }));
  }
  // Repeats after a success too, since the assignment that follows it can be lost.
  client_.RequestHandover(client_scope_.Bind([this, retry](const absl::Status& status) {
    if (!status.ok()) spdlog::debug("retrying a handover request: {}", status.ToString());
    handover_retry_timer_.Start(kRetryInterval, retry);
  }));
}

}  // namespace sidewinder
