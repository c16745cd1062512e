#include "mirror/io/replica_link.h"

#include "base/cluster_id.h"
#include "base/coverage.h"
#include "mirror/mirror_context.h"
#include "protocol/messages.h"
#include "protocol/throughput_encoding.h"

namespace sidewinder {
namespace {

// A request that has seen no progress is polled for this long before its ejection would be prepared.
constexpr Duration kFirstPollLead = 75ms;
constexpr Duration kMaxPollInterval = 200ms;
// Of polls during an open, and while a record is outstanding.
constexpr Duration kRecordPollInterval = 100ms;
constexpr Duration kMaxPeerLag = 60ms;
// Polls that only check that the server is reachable.
constexpr Duration kLivenessPollInterval = 1s;
// A server that lost power after receiving a request resets the connection only when it gets more bytes.
constexpr Duration kPingInterval = 1s;
constexpr uint64_t kPingSequence = 1;
constexpr int kMaxSuspectReadCount = 64;
// TCP's retransmission back-off outlasts a partition, so a silent connection is replaced. A replica that no
// guest waits for gets longer, which spares an overloaded server the handshakes.
constexpr Duration kRequiredSilenceTimeout = 1500ms;
constexpr Duration kStaleSilenceTimeout = 4s;
// Applies when polls are answered but the stream connection delivers nothing.
constexpr Duration kStreamTimeout = 15s;
// A stream that lasted this long resets the reconnect back-off.
constexpr Duration kStableStreamAge = 1s;
// A read-only replica would only delay an attach that can do without it.
constexpr Duration kReadOnlyOpenDelay = 2s;

Duration ConvertMicroseconds(uint64_t microseconds) {
  constexpr uint64_t kMaxMicroseconds = 600'000'000;
  return std::chrono::microseconds(std::min(microseconds, kMaxMicroseconds));
}

bool EndsStream(FrameStatus status) {
  return status != FrameStatus::kOk && status != FrameStatus::kIoError && status != FrameStatus::kNoSpace &&
         status != FrameStatus::kDamaged;
}

// Other replies are too frequent to wake the mirror each.
bool WakesOnReply(const FrameHeader& request) {
  using enum FrameType;
  return request.type == kStoreRecord || request.type == kClearIntent || request.type == kAcquireResync ||
         (request.type == kGetAllocation && request.IsBackground());
}

// Gives `reply` the form in which a server refuses to read a failed write.
void RefuseUnflushedData(const Replica& replica, const FrameHeader& request, Frame& reply) {
  const bool returns_data = request.type == FrameType::kRead || request.type == FrameType::kHash;
  if (!returns_data || request.IncludesFailedWrites() || request.IsSnapshotAccess() || !IsSuccessful(reply) ||
      !replica.FindUnflushedRanges().Overlaps(request.range()))
    return;
  reply.header.status = FrameStatus::kIoError;
  reply.header.flags |= kRefusalFlag;
  reply.payload = {};
}

}  // namespace

ReplicaLink::ReplicaLink(MirrorContext& context, Replica& replica)
    : context_(context),
      replica_(replica),
      transition_time_(context.clock.GetTime()),
      write_wait_start_(transition_time_) {}

void ReplicaLink::Advance() {
  write_wait_start_ = GetWriteWaitStart();
  if (!stream_channel_) {
    if (!context_.clock.CheckDeadline(next_connect_time_)) return;
    Connect();
  }
  replica_.health.AdoptServerLag(lagging_reply_->lag(), GetLaggingReplyTime());
  RecordHandshakeProgress();
  PollProgress();
  PingStream();
  RecordSilentPause();
  if (absl::Status status = CheckTimeouts(); !status.ok()) {
    CountRareBranch("mirror.link_timeout");
    Disconnect(std::move(status));
  }
}

void ReplicaLink::Connect() {
  const pb::ReplicaLocation& location = replica_.location();
  const DiskEndpoint endpoint{location.data_address(), location.server(), location.disk_id()};
  lagging_reply_ = &context_.environment.lagging_servers.GetLastReply(location.server());
  RequestChannel::Owner& owner = *this;
  for (auto* channel : {&stream_channel_, &control_channel_}) {
    *channel = std::make_unique<RequestChannel>(context_.environment.network.Connect(endpoint),
                                                context_.clock, owner);
  }
  stream_.set_replica_id(replica_.id());
  *stream_.mutable_fence() = context_.attach.fence();
  stream_.set_stream_number(context_.AllocateStreamNumber());
  last_stream_activity_time_ = context_.clock.GetTime();

  pb::OpenRequest request;
  request.set_min_protocol_version(kProtocolVersion);
  request.set_max_protocol_version(kProtocolVersion);
  *request.mutable_stream() = stream_;
  request.set_cluster_id(GetClusterId());
  const ReplicaMask writable_mask = context_.replicas.GetMask(
      [](const Replica& peer) { return peer.IsReadable() && !peer.is_failing_writes(); });
  // A stale replica may hold the last copy of a snapshot.
  request.set_accepts_read_only(context_.clock.GetTime() - transition_time_ >= kReadOnlyOpenDelay &&
                                (!context_.attach.is_serving() || !replica_.IsRequired() ||
                                 (replica_.IsInSync() && writable_mask == 0)));
  if (std::string grant = context_.environment.control_plane.GetSignedGrant(); !grant.empty()) {
    request.mutable_proof()->set_replica_id(replica_.id());
    request.mutable_proof()->set_signed_grant(std::move(grant));
    pb::ProgressRequest authorization;
    *authorization.mutable_proof() = request.proof();
    control_channel_->Send({.type = FrameType::kGetProgress, .sequence = kPingSequence},
                           SerializeMessage(authorization), [](const FrameHeader&, const Frame&) {});
  }
  stream_channel_->Send({.type = FrameType::kOpen}, SerializeMessage(request),
                        [](const FrameHeader&, const Frame&) {});
}

void ReplicaLink::RecordHandshakeProgress() {
  const MonotonicTime progress_time =
      std::max(stream_channel_->GetHandshakeProgressTime(), control_channel_->GetHandshakeProgressTime());
  handshake_progress_time_ =
      std::max(handshake_progress_time_, progress_time - context_.clock.GetTotalPause());
  last_stream_activity_time_ = std::max(last_stream_activity_time_, handshake_progress_time_);
}

void ReplicaLink::Disconnect(absl::Status reason) {
  if (!stream_channel_) return;
  const MonotonicTime current_time = context_.clock.GetTime();
  if (std::exchange(is_open_, false)) {
    if (current_time - transition_time_ >= kStableStreamAge) failure_count_ = 0;
    transition_time_ = current_time;
  }
  const Duration delay = GetBackoffDelay(10ms, failure_count_++,
                                         replica_.IsRequired() || !context_.attach.is_serving() ? 200ms : 1s);
  next_connect_time_ = current_time + context_.AddJitter(delay);
  has_open_result_ |= !absl::IsDeadlineExceeded(reason);
  if (absl::IsUnavailable(reason)) replica_.health.RecordObservation(Duration::zero(), current_time);
  last_error_ = std::move(reason);
  is_open_pending_ = false;
  is_polling_ = false;
  replica_.health.RecordDiskLatency(Duration::zero());
  for (auto* channel : {&stream_channel_, &control_channel_})
    std::exchange(*channel, nullptr)->FailRequests();
  context_.observer.HandleStreamClosed(replica_);
  context_.clock.WakeNow();
}

void ReplicaLink::HandleOpenReply(const Frame& reply) {
  pb::OpenReply open_reply;
  const bool is_parsed = ParseMessage(reply.payload, open_reply);
  replica_.open_state.SetMissing(reply.header.status == FrameStatus::kNotFound);
  if (reply.header.status == FrameStatus::kFenced && is_parsed &&
      GetVersion(open_reply.previous_fence()) >= GetVersion(context_.attach.fence())) {
    context_.observer.HandleLaterOwner(open_reply.previous_fence().generation());
  }
  if (!IsSuccessful(reply)) return Disconnect(GetReplyStatus(reply));
  if (!is_parsed || !replica_.AcceptOpenReply(std::move(open_reply))) {
    return Disconnect(absl::InvalidArgumentError("malformed open reply"));
  }
  is_open_ = true;
  has_open_result_ = true;
  last_error_ = absl::OkStatus();
  transition_time_ = context_.clock.GetTime();
  progress_mark_ = replica_.open_state.mount_history().back();
  replica_.health.RecordWriteProgress(transition_time_, write_wait_start_);
  if (replica_.open_state.reply().is_read_only()) replica_.RecordWriteFailure();
  WatchReadLatency(0);
  context_.observer.HandleStreamOpened(replica_);
  context_.clock.WakeNow();
}

void ReplicaLink::Send(const FrameHeader& header, Buffer payload, ReplyCallback callback) {
  stream_channel_->Send(header, std::move(payload), std::move(callback));
  const MonotonicTime overdue_time = context_.clock.GetTime() + kOverdueAge;
  const CreditClass credit_class = GetCreditClass(header);
  if (credit_class != CreditClass::kRead && credit_class != CreditClass::kWrite)
    return context_.clock.WakeAt(overdue_time);
  context_.clock.WakeUnlessAnswered(overdue_time);
}

void ReplicaLink::StoreRecord(pb::StoreRecordRequest request, ReplyCallback callback) {
  *request.mutable_stream() = stream_;
  // A checkpoint needs no disk write, so its wait says nothing about the disk.
  const bool is_durable = !request.has_resync_checkpoint();
  if (is_durable && outstanding_record_count_++ == 0) record_send_time_ = context_.clock.GetTime();
  control_channel_->Send(
      {.type = FrameType::kStoreRecord}, SerializeMessage(request),
      [this, is_durable, callback = std::move(callback)](const FrameHeader& header, Frame reply) mutable {
        if (is_durable) --outstanding_record_count_;
        callback(header, std::move(reply));
      });
  context_.clock.WakeAfter(kOverdueAge);
}

void ReplicaLink::AwaitRecordReceipt(ReplyCallback callback) {
  control_channel_->Send(
      {.type = FrameType::kGetProgress, .sequence = kPingSequence}, {},
      [this, callback = std::move(callback)](const FrameHeader& request, Frame reply) mutable {
        callback(request, std::move(reply));
        context_.clock.WakeNow();
      });
}

void ReplicaLink::ConfirmStream(ChannelKind channel_kind, absl::AnyInvocable<void(bool)> callback) {
  pb::ProgressRequest request;
  *request.mutable_confirmed_stream() = stream_;
  (channel_kind == ChannelKind::kStream ? stream_channel_ : control_channel_)
      ->Send({.type = FrameType::kGetProgress, .sequence = kPingSequence}, SerializeMessage(request),
             [this, callback = std::move(callback)](const FrameHeader&, const Frame& reply) mutable {
               pb::ProgressReply progress;
               const bool is_confirmed = IsSuccessful(reply) && ParseMessage(reply.payload, progress) &&
                                         progress.is_stream_current();
               if (!is_confirmed && !IsDisconnected(reply))
                 Disconnect(absl::AbortedError("the server does not confirm the stream"));
               callback(is_confirmed);
             });
}

void ReplicaLink::HandleReply(const FrameHeader& request, Frame reply, ReplyCallback callback) {
  RecordServerLag(request, reply.header.server_lag * kServerLagUnit);
  if (is_polling_) {
    pause_before_silence_ = context_.clock.GetTotalPause();
    replica_.health.SetSilentPause(0s);
  }
  if (request.type == FrameType::kGetProgress) {
    if (request.sequence != kPingSequence) HandleProgressReply(reply);
    return callback(request, std::move(reply));
  }
  if (request.type == FrameType::kWatchReadLatency) return HandleReadLatencyReply(reply);
  // Snapshot lists recur without the disk, and would postpone the timeout of a frozen replica for ever.
  if (request.type != FrameType::kStoreRecord && request.type != FrameType::kSetSnapshot &&
      request.type != FrameType::kGetChanges)
    last_stream_activity_time_ = context_.clock.GetTime();
  if (request.type == FrameType::kOpen) return HandleOpenReply(reply);

  if (replica_.open_state.reply().is_read_only()) RefuseUnflushedData(replica_, request, reply);
  if (request.type == FrameType::kProbeWrite && IsSuccessful(reply)) {
    probe_reply_time_ = context_.clock.GetTime();
    replica_.health.load().RecordStoredWrite(request.length, probe_reply_time_);
  }
  const bool has_damage_changed = replica_.damage.RecordReply(request, reply);
  if (has_damage_changed || WakesOnReply(request)) context_.clock.WakeNow();
  if (EndsStream(reply.header.status)) {
    CountRareBranch("mirror.stream_refused");
    Disconnect(GetReplyStatus(reply));
    reply.header.status = FrameStatus::kUnavailable;
  } else if (IsSuccessful(reply) && reply.header.mark.mount_id != 0) {
    // A read's mark matters too: it can return a failed write that the server has stored since.
    if (!EndsWithReadOnlyMount(replica_.open_state.mount_history())) replica_.RecordMark(reply.header.mark);
    RecordProgress(request, reply.header);
  }
  if (!IsSuccessful(reply)) context_.clock.WakeAfter(kOverdueAge);
  const auto needs_supervision = [](const Replica& replica) {
    return !replica.IsInSync() || !replica.link.IsIdle();
  };
  if (IsIdle() && context_.replicas.GetMask(needs_supervision) == 0) context_.clock.RecordAllAnswered();
  callback(request, std::move(reply));
}

void ReplicaLink::RecordServerLag(const FrameHeader& request, Duration stated_lag) {
  const MonotonicTime current_time = context_.clock.GetTime();
  const bool is_poll = request.type == FrameType::kGetProgress && request.sequence != kPingSequence;
  replica_.health.RecordServerLag(
      lagging_reply_->RecordReply(stated_lag, is_poll ? current_time - poll_send_time_ : 0s,
                                  context_.environment.loop.GetTime()),
      current_time);
}

void ReplicaLink::RecordProgress(const FrameHeader& request, const FrameHeader& reply) {
  const MonotonicTime current_time = context_.clock.GetTime();
  if (request.type == FrameType::kRead || request.IsWrite()) last_data_reply_time_ = current_time;
  if (request.type == FrameType::kRead) return replica_.health.RecordReadProgress(current_time);
  ReplicaLoad& load = replica_.health.load();
  if (request.type == FrameType::kWrite) load.RecordStoredWrite(request.length, current_time);
  if (const uint64_t oldest_sequence = stream_channel_->GetOldestWriteSequence();
      GetCreditClass(request) == CreditClass::kWrite &&
      (oldest_sequence == 0 || request.sequence < oldest_sequence))
    load.RecordOldestWriteReply(GetTimeAccount(reply), current_time);
  // A server may answer without disk I/O, so only a later mark is progress. The reply to any other request
  // can carry a mark that other replicas have raised long ago.
  if (!reply.mark.IsLaterThan(progress_mark_) ||
      !(request.IsWrite() || request.type == FrameType::kStoreRecord))
    return;
  progress_mark_ = reply.mark;
  replica_.health.RecordWriteProgress(current_time, write_wait_start_);
}

MonotonicTime ReplicaLink::GetWriteWaitStart() const {
  if (!is_open_) return transition_time_;
  return std::min(stream_channel_->GetOldestSendTime(CreditClass::kWrite),
                  outstanding_record_count_ > 0 ? record_send_time_ : MonotonicTime::max());
}

MonotonicTime ReplicaLink::GetForegroundWaitStart() const {
  return std::min(GetWriteWaitStart(), stream_channel_->GetOldestSendTime(CreditClass::kRead));
}

MonotonicTime ReplicaLink::GetWaitStart() const {
  return std::min({GetForegroundWaitStart(), stream_channel_->GetOldestSendTime(CreditClass::kBackground),
                   stream_channel_->GetOldestSendTime(CreditClass::kControl)});
}

// A disk that completes requests needs no poll. Otherwise polls are most frequent around the stall time.
MonotonicTime ReplicaLink::GetStallPollTime() const {
  const ReplicaHealth& health = replica_.health;
  const MonotonicTime idle_start = std::min(
      std::max(GetWriteWaitStart(), health.last_write_progress_time()),
      std::max(stream_channel_->GetOldestSendTime(CreditClass::kRead), health.last_read_progress_time()));
  const Duration min_interval = context_.config.poll_interval;
  // A poll also asks for the state of a pending open.
  if (!is_open_) {
    return std::max({transition_time_ + kOverdueAge, health.last_write_progress_time() + kRecordPollInterval,
                     poll_send_time_ + min_interval});
  }
  const MonotonicTime stall_time =
      idle_start + context_.config.stall_timeout + health.GetPollDelay(idle_start);
  const Duration interval = std::min(std::chrono::abs(stall_time - poll_send_time_) / 2, kMaxPollInterval);
  return std::max(stall_time - kStallPrepareLead - kFirstPollLead,
                  poll_send_time_ + std::max(interval, min_interval));
}

// The longer the queue, the less a quick decision saves, so a backlog gets fewer reports.
std::optional<Duration> ReplicaLink::GetReportInterval() const {
  const ReplicaMask late_mask =
      context_.replicas.GetMask([](const Replica& replica) { return replica.link.HasLateWrite(); });
  if (!is_open_ || late_mask == 0) return std::nullopt;
  const MonotonicTime current_time = context_.clock.GetTime();
  if (current_time < probe_reply_time_ + kReportInterval) return kReportInterval;
  // An ejection gains even less if every replica has a backlog.
  const int factor = (context_.replicas.GetInSyncMask() & ~late_mask) == 0 ? 2 : 1;
  Duration interval = kMaxReportInterval;
  for (const Replica* replica : context_.replicas.Select(late_mask)) {
    if (replica->health.load().HasRecentlyLackedCapacity(current_time)) return kReportInterval;
    interval = std::min(interval, replica->link.GetOldestRequestAge(CreditClass::kWrite) / 4);
  }
  return factor * interval;
}

void ReplicaLink::PollProgress() {
  const MonotonicTime wait_start = GetWaitStart();
  MonotonicTime poll_time = wait_start == MonotonicTime::max()
                                ? wait_start
                                : std::max(wait_start, poll_send_time_) + kLivenessPollInterval;
  if (GetForegroundWaitStart() != MonotonicTime::max() && context_.observer.IsAwaited(replica_)) {
    poll_time = GetStallPollTime();
    // Frequent wake-ups also let the clock notice a pause of the host.
    context_.clock.WakeAfter(kOverdueAge);
  }
  const std::optional<Duration> report_interval = GetReportInterval();
  if (report_interval) {
    const bool starts_probe = !has_requested_capacity_ && FindSaturatedPeer() != nullptr;
    poll_time = std::min(poll_time, report_poll_time_ + (starts_probe ? 0s : *report_interval));
  }
  // The lag of the last reply postpones the ejection of a disconnected peer, so it must stay current.
  const auto is_disconnected = [](const Replica& replica) {
    return replica.IsRequired() && !replica.link.IsOpen();
  };
  if (is_open_ && replica_.health.GetCurrentServerLag() > 0s &&
      context_.replicas.GetMask(is_disconnected) != 0)
    poll_time = std::min(poll_time, poll_send_time_ + kReportInterval);
  // The stream's progress says nothing about the connection that carries the record.
  if (outstanding_record_count_ > 0)
    poll_time = std::min(poll_time, std::max(record_send_time_, poll_send_time_) + kRecordPollInterval);
  if (GetStreamProofTime() > poll_send_time_) poll_time = std::min(poll_time, GetStreamProofTime());
  if (!is_polling_ && context_.clock.CheckDeadline(poll_time)) SendPoll(report_interval.has_value());
}

const pb::OverloadReport* ReplicaLink::FindSaturatedPeer() const {
  for (const Replica* peer :
       context_.replicas.Select(~replica_.mask() & context_.replicas.GetRequiredMask())) {
    const pb::OverloadReport& report = peer->health.load().report();
    if (report.all_disks().has_backlog() && peer->link.HasLateWrite()) return &report;
  }
  return nullptr;
}

bool ReplicaLink::HasLateWrite() const { return GetOldestRequestAge(CreditClass::kWrite) >= kLateWriteAge; }

bool ReplicaLink::HasHungWrite() const {
  const pb::OverloadReport& report = replica_.health.load().report();
  return is_open_ && report.is_oldest_write_hung() &&
         report.oldest_write_sequence() == stream_channel_->GetOldestWriteSequence();
}

void ReplicaLink::SendPoll(bool requests_report) {
  is_polling_ = true;
  poll_send_time_ = context_.clock.GetTime();
  pause_before_silence_ = context_.clock.GetTotalPause();
  pb::ProgressRequest request;
  request.set_skips_write_probe(!IsWriteAwaited());
  if (requests_report) request.set_reported_replica_id(replica_.id());
  // A pending open fences earlier generations for good, but not earlier incarnations.
  if (!IsFenced() && !context_.attach.is_serving() && stream_.fence().incarnation() == 1)
    *request.mutable_opening_stream() = stream_;
  const pb::OverloadReport* saturated_peer = FindSaturatedPeer();
  if (requests_report) report_poll_time_ = poll_send_time_;
  has_requested_capacity_ = saturated_peer != nullptr;
  if (saturated_peer != nullptr) {
    const auto scale = [](const pb::ResourceLoad& load) {
      return EncodeThroughput(DecodeThroughput(load.delivered()).Scale(kCapacityFactor));
    };
    *request.mutable_required_capacity() = scale(saturated_peer->all_disks());
    *request.mutable_required_share() = scale(saturated_peer->disk());
  }
  request.set_skips_read_probe(stream_channel_->GetOldestSendTime(CreditClass::kRead) ==
                                   MonotonicTime::max() &&
                               GetOldestRequestAge(CreditClass::kBackground) < kStreamTimeout / 2);
  control_channel_->Send({.type = FrameType::kGetProgress}, SerializeMessage(request),
                         [](const FrameHeader&, const Frame&) {});
}

// A pause of the host counts as silence once the host has run again, and the poll is still unanswered.
void ReplicaLink::RecordSilentPause() {
  const RunningClock& clock = context_.clock;
  if (!is_polling_) return replica_.health.SetSilentPause(0s);
  if (clock.GetTime() - clock.GetLastPauseTime() >= kOverdueAge)
    replica_.health.SetSilentPause(clock.GetTotalPause() - pause_before_silence_);
}

void ReplicaLink::PingStream() {
  const MonotonicTime silence_start = GetStreamSilenceStart();
  MonotonicTime ping_time =
      GetControlProofTime() > ping_send_time_ ? GetControlProofTime() : MonotonicTime::max();
  if (const MonotonicTime wait_start = GetWaitStart(); wait_start != MonotonicTime::max()) {
    ping_time = std::min(ping_time,
                         std::max({wait_start, last_stream_activity_time_, ping_send_time_}) + kPingInterval);
    if (silence_start != MonotonicTime::max() && ping_send_time_ <= silence_start)
      ping_time = std::min(ping_time, silence_start + kLateWriteAge);
  }
  if (!context_.clock.CheckDeadline(ping_time)) return;
  ping_send_time_ = context_.clock.GetTime();
  if (outstanding_ping_count_++ == 0) ping_wait_start_ = ping_send_time_;
  pb::ProgressRequest request;
  request.set_skips_read_probe(true);
  request.set_skips_write_probe(true);
  stream_channel_->Send({.type = FrameType::kGetProgress, .sequence = kPingSequence},
                        SerializeMessage(request),
                        [this, send_time = ping_send_time_](const FrameHeader&, const Frame& reply) {
                          --outstanding_ping_count_;
                          if (IsDisconnected(reply)) return;
                          answered_ping_send_time_ = send_time;
                          ping_wait_start_ = context_.clock.GetTime();
                          silence_detector_.RecordRoundTrip(ping_wait_start_ - send_time, ping_wait_start_);
                          context_.clock.WakeAt(GetControlProofTime());
                        });
  context_.clock.WakeAfter(kPingInterval);
  context_.clock.WakeAt(GetStreamProofTime());
}

MonotonicTime ReplicaLink::GetStreamProofTime() const {
  return outstanding_ping_count_ > 0 ? GetProofTime(std::max(ping_wait_start_, last_stream_activity_time_))
                                     : MonotonicTime::max();
}

// A replacement drops the record of an attach, which has no time for another one on a congested network. So
// that record gets the whole timeout.
MonotonicTime ReplicaLink::GetControlProofTime() const {
  if (!is_polling_) return MonotonicTime::max();
  const MonotonicTime record_time = context_.attach.is_serving() ? MonotonicTime{} : record_send_time_;
  return GetProofTime(std::max({poll_send_time_, handshake_progress_time_, record_time}));
}

MonotonicTime ReplicaLink::GetProofTime(MonotonicTime silence_start) const {
  return silence_detector_.GetProofTime(silence_start) +
         kLagRoundCount * replica_.health.GetServerLag(silence_start);
}

MonotonicTime ReplicaLink::GetStreamSilenceStart() const {
  return std::max(last_stream_activity_time_, GetForegroundWaitStart());
}

void ReplicaLink::HandleProgressReply(const Frame& reply) {
  is_polling_ = false;
  context_.clock.WakeAt(poll_send_time_ + context_.config.poll_interval);
  const MonotonicTime current_time = context_.clock.GetTime();
  answered_poll_send_time_ = poll_send_time_;
  silence_detector_.RecordRoundTrip(current_time - poll_send_time_, current_time);
  pb::ProgressReply progress;
  if (!IsSuccessful(reply) || !ParseMessage(reply.payload, progress)) return;
  replica_.health.RecordReadProgress(current_time - ConvertMicroseconds(progress.read_idle_microseconds()));
  replica_.health.RecordWriteProgress(current_time - ConvertMicroseconds(progress.write_idle_microseconds()),
                                      write_wait_start_);
  if (progress.has_file_system_idle_microseconds())
    replica_.health.RecordFileSystemProgress(current_time -
                                             ConvertMicroseconds(progress.file_system_idle_microseconds()));
  replica_.health.RecordObservation(current_time - poll_send_time_, current_time,
                                    ConvertMicroseconds(progress.write_stall_microseconds()));
  if (!first_poll_reply_time_) first_poll_reply_time_ = current_time;
  if (progress.has_pending_open() && !IsFenced()) {
    CountRareBranch("mirror.open_pending");
    is_open_pending_ = replica_.AcceptOpenReply(progress.pending_open());
  }
  if (progress.has_overload()) RecordReport(progress.overload());
}

void ReplicaLink::RecordReport(const pb::OverloadReport& report) {
  const MonotonicTime current_time = context_.clock.GetTime();
  replica_.health.load().RecordReport(report, stream_channel_->GetOldestWriteSequence(),
                                      last_data_reply_time_, poll_send_time_, current_time);
  for (Replica* suspect : context_.replicas.Select()) {
    ReplicaLoad& load = suspect->health.load();
    for (const Replica* peer : context_.replicas.Select(~suspect->mask())) {
      // Starved servers deliver in bursts, so the rates of two differ by chance.
      const bool is_peer_starved =
          load.HasPathBacklog(current_time) && peer->health.GetServerLag(current_time) > kMaxPeerLag;
      load.RecordComparison(peer->slot_index,
                            suspect->link.HasLateWrite() && peer->IsInSync() && !is_peer_starved &&
                                load.LacksCapacity(peer->health.load(), current_time),
                            current_time);
    }
  }
}

void ReplicaLink::WatchReadLatency(uint64_t known_microseconds) {
  pb::ReadLatency known_latency;
  known_latency.set_microseconds(known_microseconds);
  known_latency.set_replica_id(replica_.id());
  control_channel_->Send({.type = FrameType::kWatchReadLatency}, SerializeMessage(known_latency),
                         [](const FrameHeader&, const Frame&) {});
}

void ReplicaLink::HandleReadLatencyReply(const Frame& reply) {
  if (!IsSuccessful(reply)) return Disconnect(GetReplyStatus(reply));
  pb::ReadLatency latency;
  if (!ParseMessage(reply.payload, latency))
    return Disconnect(absl::InvalidArgumentError("malformed read latency reply"));
  replica_.health.RecordDiskLatency(ConvertMicroseconds(latency.microseconds()));
  WatchReadLatency(latency.microseconds());
  ReadSuspectRanges(DecodeRanges(latency.suspect_ranges()).value_or(std::vector<ByteRange>()));
  context_.clock.WakeNow();  // Hedges may be due earlier.
}

// The replies fill the damage map. The server repeats the ranges that remain damaged.
void ReplicaLink::ReadSuspectRanges(const std::vector<ByteRange>& ranges) {
  if (suspect_read_count_ > 0) return;
  for (const ByteRange range : ranges) {
    for (uint64_t offset = range.offset; offset < range.end(); offset += kMaxDataLength) {
      if (suspect_read_count_ == kMaxSuspectReadCount) return;
      ++suspect_read_count_;
      Send({.type = FrameType::kHash,
            .flags = kBackgroundFlag,
            .offset = offset,
            .length = std::min<uint64_t>(range.end() - offset, kMaxDataLength)},
           {}, [this](const FrameHeader&, const Frame&) { --suspect_read_count_; });
    }
  }
}

absl::Status ReplicaLink::CheckTimeouts() {
  if (answered_poll_send_time_ >= GetStreamProofTime() || answered_ping_send_time_ >= GetControlProofTime()) {
    silence_detector_.RecordReplacement(context_.clock.GetTime());
    return absl::DeadlineExceededError("the server answers on only one of its two connections");
  }
  // On a congested network, reconnecting early would only add handshakes.
  const Duration peak_latency = replica_.health.peak_reply_latency().GetPeak(poll_send_time_);
  const Duration silence_timeout =
      replica_.IsRequired() || !context_.attach.is_serving()
          ? std::min(kRequiredSilenceTimeout + 3 * peak_latency, kStaleSilenceTimeout)
          : kStaleSilenceTimeout;
  const MonotonicTime activity_time = std::max(poll_send_time_, last_stream_activity_time_);
  const Duration lag_allowance = kLagRoundCount * replica_.health.GetServerLag(activity_time);
  if (is_polling_ && context_.clock.CheckDeadline(activity_time + silence_timeout + lag_allowance)) {
    return absl::DeadlineExceededError("no reply to a progress poll");
  }
  const MonotonicTime silence_start = GetStreamSilenceStart();
  if (silence_start != MonotonicTime::max() && context_.clock.CheckDeadline(silence_start + kStreamTimeout)) {
    return absl::DeadlineExceededError("no reply on the stream");
  }
  // No guest waits for a repair, so nothing else would make it leave a frozen source.
  const MonotonicTime send_time = stream_channel_->GetOldestSendTime(CreditClass::kBackground);
  if (send_time != MonotonicTime::max() &&
      context_.clock.CheckDeadline(std::max(send_time, replica_.health.last_read_progress_time()) +
                                   kStreamTimeout)) {
    return absl::DeadlineExceededError("the disk completes no read");
  }
  return absl::OkStatus();
}

bool ReplicaLink::IsConnecting() const {
  return !has_open_result_ &&
         (!first_poll_reply_time_ ||
          context_.clock.GetTime() < replica_.health.GetStallTime(*first_poll_reply_time_));
}

bool ReplicaLink::IsStalled() const {
  const MonotonicTime wait_start = GetWriteWaitStart();
  return wait_start != MonotonicTime::max() &&
         context_.clock.GetTime() >= replica_.health.GetStallTime(context_.GetSendTime(wait_start));
}

MonotonicTime ReplicaLink::GetLaggingReplyTime() const {
  return lagging_reply_ != nullptr ? lagging_reply_->time() - context_.clock.GetTotalPause()
                                   : MonotonicTime{};
}

Duration ReplicaLink::GetPollAge() const {
  return is_open_ && is_polling_ ? context_.clock.GetTime() - poll_send_time_ : 0s;
}

Duration ReplicaLink::GetWriteServiceTime() const {
  return std::min(GetOldestRequestAge(CreditClass::kWrite),
                  context_.clock.GetTime() - replica_.health.load().queue_end_time());
}

Duration ReplicaLink::GetOldestRequestAge(CreditClass credit_class) const {
  if (!stream_channel_) return Duration::zero();
  const MonotonicTime current_time = context_.clock.GetTime();
  return current_time - std::min(stream_channel_->GetOldestSendTime(credit_class), current_time);
}

}  // namespace sidewinder
