#include "mirror/io/replica_link.h"

#include "base/cluster_id.h"
#include "base/coverage.h"
#include "mirror/mirror_context.h"
#include "protocol/messages.h"
#include "protocol/throughput_encoding.h"

namespace sidewinder {
namespace {

// Progress that is this recent needs no poll, so a slow disk or network gets few.
constexpr Duration kProgressLifetime = 100ms;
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
  request.set_accepts_read_only(
      context_.clock.GetTime() - transition_time_ >= kReadOnlyOpenDelay &&
      (!context_.attach.is_serving() || (replica_.IsInSync() && writable_mask == 0)));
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
  replica_.health.load().RecordDisconnect();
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
  if (request.type != FrameType::kStoreRecord) last_stream_activity_time_ = context_.clock.GetTime();
  if (request.type == FrameType::kOpen) return HandleOpenReply(reply);

  if (request.type == FrameType::kProbeWrite && IsSuccessful(reply))
    replica_.health.load().RecordProbeReply(request.length, context_.clock.GetTime());
  const bool has_damage_changed = replica_.damage.RecordReply(request, reply);
  if (has_damage_changed || WakesOnReply(request)) context_.clock.WakeNow();
  if (EndsStream(reply.header.status)) {
    CountRareBranch("mirror.stream_refused");
    Disconnect(GetReplyStatus(reply));
    reply.header.status = FrameStatus::kUnavailable;
  } else if (IsSuccessful(reply) && reply.header.mark.mount_id != 0) {
    // A read's mark matters too: it can return a failed write that the server has stored since.
    if (!EndsWithReadOnlyMount(replica_.open_state.mount_history())) replica_.RecordMark(reply.header.mark);
    RecordProgress(request, reply.header.mark);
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

void ReplicaLink::RecordProgress(const FrameHeader& request, const WriteMark& mark) {
  const MonotonicTime current_time = context_.clock.GetTime();
  if (request.type == FrameType::kRead || request.type == FrameType::kWrite)
    replica_.health.load().RecordReply(request.length, request.IsWrite(), current_time);
  if (request.type == FrameType::kRead) return replica_.health.RecordReadProgress(current_time);
  // A server may answer without disk I/O, so only a later mark is progress.
  if (!mark.IsLaterThan(progress_mark_)) return;
  progress_mark_ = mark;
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

MonotonicTime ReplicaLink::GetOverdueTime() const {
  const auto get_time = [](MonotonicTime wait_start, MonotonicTime progress_time) {
    return wait_start == MonotonicTime::max()
               ? wait_start
               : std::max(wait_start + kOverdueAge, progress_time + kProgressLifetime);
  };
  const ReplicaHealth& health = replica_.health;
  return std::min(
      get_time(GetWriteWaitStart(), health.last_write_progress_time()),
      get_time(stream_channel_->GetOldestSendTime(CreditClass::kRead), health.last_read_progress_time()));
}

void ReplicaLink::PollProgress() {
  const MonotonicTime foreground_start = GetForegroundWaitStart();
  const MonotonicTime wait_start = GetWaitStart();
  MonotonicTime poll_time = wait_start == MonotonicTime::max()
                                ? wait_start
                                : std::max(wait_start, poll_send_time_) + kLivenessPollInterval;
  if (foreground_start != MonotonicTime::max() && context_.observer.IsAwaited(replica_)) {
    poll_time = std::max(GetOverdueTime(), poll_send_time_ + context_.config.poll_interval);
    // Frequent wake-ups also let the clock notice a pause of the host.
    context_.clock.WakeAfter(kOverdueAge);
  }
  const bool requests_load = NeedsLoadReport();
  if (requests_load) {
    const bool starts_probe = !has_requested_capacity_ && FindSaturatedPeer() != nullptr;
    poll_time = std::min(poll_time, poll_send_time_ + (starts_probe ? 0s : kLoadReportInterval));
  }
  // The lag of the last reply postpones the ejection of a disconnected peer, so it must stay current.
  const auto is_disconnected = [](const Replica& replica) {
    return replica.IsRequired() && !replica.link.IsOpen();
  };
  if (is_open_ && replica_.health.GetCurrentServerLag() > 0s &&
      context_.replicas.GetMask(is_disconnected) != 0)
    poll_time = std::min(poll_time, poll_send_time_ + kLoadReportInterval);
  // The stream's progress says nothing about the connection that carries the record.
  if (outstanding_record_count_ > 0)
    poll_time = std::min(poll_time, std::max(record_send_time_, poll_send_time_) + kProgressLifetime);
  if (GetStreamProofTime() > poll_send_time_) poll_time = std::min(poll_time, GetStreamProofTime());
  if (!is_polling_ && context_.clock.CheckDeadline(poll_time)) SendPoll(requests_load);
}

bool ReplicaLink::NeedsLoadReport() const {
  return is_open_ &&
         context_.replicas.GetMask([](const Replica& replica) { return replica.link.HasLateWrite(); }) != 0;
}

const LoadSample* ReplicaLink::FindSaturatedPeer() const {
  for (const Replica* peer :
       context_.replicas.Select(~replica_.mask() & context_.replicas.GetRequiredMask())) {
    const LoadSample& sample = peer->health.load().sample();
    if (sample.max_device_capacity && peer->link.HasLateWrite()) return &sample;
  }
  return nullptr;
}

bool ReplicaLink::HasLateWrite() const { return GetOldestRequestAge(CreditClass::kWrite) >= kLoadReportAge; }

void ReplicaLink::SendPoll(bool requests_load) {
  is_polling_ = true;
  poll_send_time_ = context_.clock.GetTime();
  pause_before_silence_ = context_.clock.GetTotalPause();
  pb::ProgressRequest request;
  request.set_skips_write_probe(!IsWriteAwaited());
  request.set_requests_load(requests_load);
  // A pending open fences earlier generations for good, but not earlier incarnations.
  if (!IsFenced() && !context_.attach.is_serving() && stream_.fence().incarnation() == 1)
    *request.mutable_opening_stream() = stream_;
  const LoadSample* saturated_peer = FindSaturatedPeer();
  has_requested_capacity_ = saturated_peer != nullptr;
  if (saturated_peer != nullptr) {
    *request.mutable_required_capacity() = EncodeThroughput(*GetRequiredPeerCapacity(*saturated_peer));
    *request.mutable_required_share() = EncodeThroughput(saturated_peer->device_share.Scale(kCapacityFactor));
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

// The reply to a ping shows that late writes have reached the server.
void ReplicaLink::PingStream() {
  const MonotonicTime silence_start = GetStreamSilenceStart();
  MonotonicTime ping_time =
      GetControlProofTime() > ping_send_time_ ? GetControlProofTime() : MonotonicTime::max();
  if (outstanding_ping_count_ == 0 && HasLateWrite()) {
    ping_time = ping_send_time_ + kLoadReportInterval;
  } else if (const MonotonicTime wait_start = GetWaitStart(); wait_start != MonotonicTime::max()) {
    ping_time = std::min(ping_time,
                         std::max({wait_start, last_stream_activity_time_, ping_send_time_}) + kPingInterval);
    if (silence_start != MonotonicTime::max() && ping_send_time_ <= silence_start)
      ping_time = std::min(ping_time, silence_start + kLoadReportAge);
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
                          if (IsSuccessful(reply)) replica_.health.load().RecordReceipt(send_time);
                        });
  context_.clock.WakeAfter(kPingInterval);
  context_.clock.WakeAt(GetStreamProofTime());
}

MonotonicTime ReplicaLink::GetStreamProofTime() const {
  return outstanding_ping_count_ > 0 ? GetProofTime(std::max(ping_wait_start_, last_stream_activity_time_))
                                     : MonotonicTime::max();
}

MonotonicTime ReplicaLink::GetControlProofTime() const {
  return is_polling_ ? GetProofTime(std::max(poll_send_time_, handshake_progress_time_))
                     : MonotonicTime::max();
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
  replica_.health.RecordObservation(current_time - poll_send_time_, current_time);
  if (!first_poll_reply_time_) first_poll_reply_time_ = current_time;
  if (progress.has_pending_open() && !IsFenced()) {
    CountRareBranch("mirror.open_pending");
    is_open_pending_ = replica_.AcceptOpenReply(progress.pending_open());
  }
  if (progress.has_load()) RecordLoadReport(progress.load());
}

void ReplicaLink::RecordLoadReport(const pb::LoadReport& report) {
  LoadSample sample{.time = context_.clock.GetTime(),
                    .server_lag = replica_.health.GetServerLag(context_.clock.GetTime()),
                    .write_service_time = ConvertMicroseconds(report.write_service_microseconds()),
                    .min_device_capacity = DecodeThroughput(report.min_device_capacity()),
                    .device_share = DecodeThroughput(report.device_share()),
                    .server_devices = DecodeThroughput(report.server_devices()),
                    .server_writes = DecodeRecentThroughput(report.server_writes()),
                    .server_requests = DecodeRecentThroughput(report.server_requests())};
  if (report.has_max_device_capacity())
    sample.max_device_capacity = DecodeThroughput(report.max_device_capacity());
  if (report.has_device_latency_microseconds())
    sample.device_latency = ConvertMicroseconds(report.device_latency_microseconds());
  replica_.health.load().RecordSample(sample);
  for (Replica* replica : context_.replicas.Select())
    replica->health.load().RecordHostMeasurements(replica->link.GetWriteWaitStart(), sample.time);
  for (Replica* suspect : context_.replicas.Select()) {
    LoadEvidence& load = suspect->health.load();
    const ReplicaMask faster_mask = context_.replicas.GetMask([&](const Replica& peer) {
      return &peer != suspect && peer.IsInSync() && peer.health.load().sample().IsCurrent(sample.time) &&
             LacksCapacity(load.sample(), peer.health.load().sample());
    });
    load.RecordComparison(faster_mask, sample.time);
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

bool ReplicaLink::HasWriteBacklog() const {
  constexpr uint64_t kMinBacklogBytes = 2 * kMiB;
  return stream_channel_ && stream_channel_->credits().GetUsedBytes(CreditClass::kWrite) >= kMinBacklogBytes;
}

Duration ReplicaLink::GetWriteServiceTime() const {
  return std::min(GetOldestRequestAge(CreditClass::kWrite),
                  context_.clock.GetTime() - replica_.health.load().GetQueueEndTime());
}

Duration ReplicaLink::GetOldestRequestAge(CreditClass credit_class) const {
  if (!stream_channel_) return Duration::zero();
  const MonotonicTime current_time = context_.clock.GetTime();
  return current_time - std::min(stream_channel_->GetOldestSendTime(credit_class), current_time);
}

}  // namespace sidewinder
