#include "replica/disk_connection.h"

#include "base/coverage.h"
#include "base/damage.h"
#include "base/refusal.h"
#include "base/status_macros.h"
#include "fmt/format.h"
#include "protocol/messages.h"
#include "protocol/throughput_encoding.h"

namespace sidewinder {

DiskConnection::DiskConnection(std::unique_ptr<Connection> connection, std::unique_ptr<HostPeer> peer,
                               MountedDisk& disk)
    : HostConnection(std::move(connection)), disk_(disk), guard_(std::move(peer), disk.replica_table) {}

void DiskConnection::SendResult(const FrameHeader& request, absl::StatusOr<Buffer> payload) {
  if (payload.ok()) {
    return SendReply(request, FrameStatus::kOk, disk_.store->GetWriteMark(), *std::move(payload));
  }
  if (const std::vector<ByteRange> ranges = GetDamagedRanges(payload.status()); !ranges.empty()) {
    pb::RangeList damage = EncodeRanges(ranges);
    damage.set_may_be_temporary(MayDamageBeTemporary(payload.status()));
    if (stream_ && stream_->replica().metadata().has_versioned_intent()) {
      for (const uint32_t checksum : GetLostChecksums(payload.status())) damage.add_lost_checksums(checksum);
    }
    return SendReply(request, FrameStatus::kDamaged, {}, SerializeMessage(damage));
  }
  const bool is_full = absl::IsResourceExhausted(payload.status());
  FrameHeader header = request;
  if (IsRefusal(payload.status())) header.flags |= kRefusalFlag;
  SendError(header, is_full ? FrameStatus::kNoSpace : FrameStatus::kIoError, payload.status().message());
}

void DiskConnection::SendStatus(const FrameHeader& request, const absl::Status& status) {
  status.ok() ? SendResult(request, Buffer()) : SendResult(request, status);
}

void DiskConnection::HandleRequest(Frame request) {
  switch (request.header.type) {
    case FrameType::kOpen:
      return HandleOpen(request);
    case FrameType::kStoreRecord:
      return HandleStoreRecord(request);
    case FrameType::kGetProgress:
      return HandleGetProgress(request);
    case FrameType::kWatchReadLatency:
      return HandleWatchReadLatency(request);
    default:
      if (stream_ && stream_->replica().IsOpen()) return HandleStreamRequest(std::move(request));
      if (!AdmitRequest(request.header, guard_.CheckDiskAccess())) return;
      return SendError(
          request.header, FrameStatus::kInvalidRequest,
          fmt::format("frame type={} needs an open stream", static_cast<int>(request.header.type)));
  }
}

void DiskConnection::HandleStreamRequest(Frame request) {
  const FrameHeader& header = request.header;
  switch (header.type) {
    case FrameType::kGetAllocation:
      if (header.IsBackground()) return static_cast<void>(AnswerAllocationQuery(header));
      allocation_queries_.push_back(header);
      return AnswerDueAllocationQueries();
    case FrameType::kProbeWrite:
      return disk_.reporter.WriteProbe(header.length, scope_.Bind([this, header](const absl::Status& status) {
        SendReply(header, status.ok() ? FrameStatus::kOk : FrameStatus::kIoError);
      }));
    case FrameType::kClearIntent:
      return HandleClearIntent(request);
    case FrameType::kAcquireResync: {
      pb::AcquireResyncRequest message;
      if (ParseRequest(request, message)) stream_->AcquireResync(header, message);
      return;
    }
    case FrameType::kReleaseResync:
      stream_->ReleaseResync();
      return SendStatus(header, absl::OkStatus());
    case FrameType::kSetSnapshot:
      return HandleSetSnapshot(request);
    case FrameType::kGetChanges:
      return HandleGetChanges(request);
    case FrameType::kSeal:
      if (const absl::Status status = AdmitSeal(request); !status.ok()) return SendStatus(header, status);
      return stream_->SubmitDiskRequest(std::move(request));
    default:
      if (header.IsSnapshotAccess()) [[unlikely]] {
        const absl::Status status = disk_.replica_table.snapshots().CheckDiskRequest(header);
        if (!status.ok()) return SendStatus(header, status);
      }
      if (header.IsWrite() && !stream_->replica().IsInsideVolume(header.range())) {
        return SendError(
            header, header.IsSnapshotAccess() ? FrameStatus::kIoError : FrameStatus::kInvalidRequest,
            fmt::format("offset={} length={} exceeds the volume's size", header.offset, header.length));
      }
      return stream_->SubmitDiskRequest(std::move(request));
  }
}

absl::Status DiskConnection::AdmitSeal(Frame& request) {
  pb::SnapshotDescription description;
  if (!ParseMessage(request.payload, description)) {
    return absl::InvalidArgumentError(
        fmt::format("the payload of {} bytes is not a SnapshotDescription", request.payload.size()));
  }
  SW_ASSIGN_OR_RETURN(description, guard_.AuthorizeCopy(std::move(description), CopyCreation::kSeal));
  const LocalReplica& replica = stream_->replica();
  if (description.is_backfill_base() && !replica.IsInsideVolume({0, description.size_bytes()})) {
    return absl::InvalidArgumentError(
        fmt::format("size_bytes={} exceeds the volume's size", description.size_bytes()));
  }
  const SnapshotTable& snapshots = disk_.replica_table.snapshots();
  SW_RETURN_IF_ERROR(snapshots.CheckSeal(replica.id(), description));
  if (guard_.RequiresSnapshotOrders())
    SW_RETURN_IF_ERROR(snapshots.CheckCutCount(replica.id(), description.snapshot_id(), sealing_ids_));
  sealing_ids_.push_back(description.snapshot_id());
  request.payload = SerializeMessage(description);
  return absl::OkStatus();
}

size_t DiskConnection::AnswerAllocationQuery(const FrameHeader& request) {
  const auto ranges = disk_.store->GetAllocatedRanges(stream_->replica().id(), request.range());
  pb::RangeList reply = EncodeRanges(ranges);
  if (const LocalReplica& replica = stream_->replica(); request.IsBackground())
    disk_.replica_table.snapshots().AddChangesSinceOrigin(replica.id(), replica.metadata().origin(),
                                                          request.range(), reply);
  SendResult(request, SerializeMessage(reply));
  size_t step_count = ranges.size();
  for (const ByteRange& range : ranges) step_count += range.length / kMaxDataLength;
  return step_count;
}

// A query needs no disk, but can occupy the disk's thread for milliseconds. Pauses leave most of it to
// others.
void DiskConnection::AnswerDueAllocationQueries() {
  constexpr Duration kPausePerStep = 400ns;
  for (; !allocation_queries_.empty() && !allocation_timer_.IsPending(); allocation_queries_.pop_front()) {
    allocation_pause_ += kPausePerStep * AnswerAllocationQuery(allocation_queries_.front());
    if (allocation_pause_ >= 1ms)
      allocation_timer_.Start(std::exchange(allocation_pause_, {}), [this] { AnswerDueAllocationQueries(); });
  }
}

void DiskConnection::HandleOpen(const Frame& request) {
  const FrameHeader& header = request.header;
  if (stream_) return SendError(header, FrameStatus::kInvalidRequest, "the connection already has a stream");
  pb::OpenRequest message;
  if (!ParseRequest(request, message)) return;
  if (message.min_protocol_version() > kProtocolVersion ||
      message.max_protocol_version() < kProtocolVersion) {
    return SendError(
        header, FrameStatus::kUnsupportedVersion,
        fmt::format("the host speaks protocol versions {}..{}, the server speaks {}",
                    message.min_protocol_version(), message.max_protocol_version(), kProtocolVersion));
  }
  guard_.PresentGrant(message.proof());
  const uint64_t generation = message.stream().fence().generation();
  const AccessGuard::Access access = guard_.CheckReplicaAccess(message.stream().replica_id(), generation);
  if (access == AccessGuard::Access::kSuperseded) {
    pb::OpenReply reply;  // Stops the former owner's mirror, and hides the real fence.
    reply.mutable_previous_fence()->set_generation(generation + 1);
    return SendReply(header, FrameStatus::kFenced, {}, SerializeMessage(reply));
  }
  if (!AdmitRequest(header, access)) return;
  LocalReplica* replica = FindReplica(header, message.stream().replica_id());
  if (replica == nullptr) return;
  if (!replica->min_generation()) {
    CountRareBranch("replica.open_unconfirmed");
    return SendError(
        header, FrameStatus::kUnavailable,
        "the server has rebooted, and waits for a controller to confirm the volume's generation");
  }
  if (replica->IsFenced(message.stream())) {
    CountRareBranch("replica.open_fenced");
    pb::OpenReply reply;
    *reply.mutable_previous_fence() = replica->GetPreviousFence(message.stream().fence());
    if (generation < replica->min_generation())
      reply.mutable_previous_fence()->set_generation(*replica->min_generation());
    return SendReply(header, FrameStatus::kFenced, {}, SerializeMessage(reply));
  }

  if (const auto& grant = guard_.grant()) replica->AdoptGrant(*grant);
  replica->OpenStream(
      message.stream(), message.accepts_read_only(), [this] { Close(); },
      [this, header, replica](absl::StatusOr<pb::OpenReply> reply) {
        if (reply.ok()) {
          *reply->mutable_snapshots() = disk_.replica_table.snapshots().StartStream(replica->id());
          reply->set_requires_snapshot_orders(guard_.RequiresSnapshotOrders());
          reply->set_supports_probe_writes(true);
          return SendResult(header, SerializeMessage(*reply));
        }
        stream_.reset();
        SendStatus(header, reply.status());
      });
  // A replacement is no clone. It is filled by writes, and its space is reserved.
  ReadOnlyRange read_only_range(
      guard_.grant() && replica->metadata().has_origin() ? guard_.grant()->read_only_bytes() : 0);
  stream_ = std::make_unique<Stream>(disk_, *replica, std::move(read_only_range),
                                     [this](const FrameHeader& request, absl::StatusOr<Buffer> payload) {
                                       if (request.type == FrameType::kSeal)
                                         sealing_ids_.erase(sealing_ids_.begin());
                                       SendResult(request, std::move(payload));
                                     });
}

void DiskConnection::HandleStoreRecord(const Frame& request) {
  pb::StoreRecordRequest message;
  if (!ParseRequest(request, message, LocalReplica::kMaxStoreRecordRequestSize)) return;
  const auto access = guard_.CheckReplicaAccess(message.stream().replica_id(), message.record().generation());
  if (!AdmitRequest(request.header, access)) return;
  LocalReplica* replica = FindReplica(request.header, message.stream().replica_id());
  if (replica == nullptr) return;
  if (!replica->IsCurrentStream(message.stream())) {
    CountRareBranch("replica.record_fenced");
    return SendReply(request.header, FrameStatus::kFenced);
  }
  if (message.has_resync_checkpoint()) {
    if (message.has_record() || message.has_rolled_back()) {
      return SendError(request.header, FrameStatus::kInvalidRequest,
                       "resync_checkpoint cannot be combined with record or rolled_back");
    }
    replica->write_trackers().ApplyCheckpoint(message.resync_checkpoint());
    // The host would take a mark for progress of the disk.
    return SendReply(request.header, FrameStatus::kOk);
  }
  if (!AdmitMetadataUpdate(request.header, *replica)) return;
  // A frozen peer may return, and its resync would need reads from this disk.
  if (const absl::Status error = disk_.prober.GetPersistentError(ProbeKind::kRead);
      !error.ok() && message.record().in_sync_replica_ids_size() == 1 &&
      IsInSync(message.record(), replica->id()) && !replica->IsSoleMember()) {
    CountRareBranch("replica.unreadable_survivor_refused");
    return MakeReplyCallback(request.header)(error);
  }
  // Guests wait for a final record.
  const bool is_final = message.has_record() && message.record().suspect_replica_ids().empty();
  replica->StoreRecord(message, [reply = MakeReplyCallback(request.header),
                                 batching_suspension = is_final ? disk_.loop.SuspendBatching() : nullptr](
                                    absl::Status status) mutable { reply(std::move(status)); });
}

void DiskConnection::HandleClearIntent(const Frame& request) {
  pb::ClearIntentRequest message;
  if (ParseRequest(request, message, LocalReplica::kMaxClearIntentRequestSize) &&
      AdmitMetadataUpdate(request.header, stream_->replica())) {
    stream_->replica().ClearIntent(message, MakeReplyCallback(request.header));
  }
}

void DiskConnection::HandleSetSnapshot(const Frame& request) {
  pb::SetSnapshotRequest message;
  if (!ParseRequest(request, message)) return;
  if (message.action() == pb::SetSnapshotRequest::START_FILL) {
    auto description = guard_.AuthorizeCopy(message.description(), CopyCreation::kFill);
    if (!description.ok()) return SendStatus(request.header, description.status());
    *message.mutable_description() = *std::move(description);
  }
  SnapshotTable& snapshots = disk_.replica_table.snapshots();
  const ReplicaId replica_id = stream_->replica().id();
  snapshots.ApplyRequest(
      replica_id, message,
      scope_.Bind([this, &snapshots, replica_id, header = request.header](const absl::Status& status) {
        status.ok() ? SendResult(header, SerializeMessage(snapshots.ListCopies(replica_id)))
                    : SendStatus(header, status);
      }));
}

void DiskConnection::HandleGetChanges(const Frame& request) {
  pb::GetChangesRequest message;
  if (!ParseRequest(request, message)) return;
  const auto reply = disk_.replica_table.snapshots().GetChanges(stream_->replica().id(), message);
  reply.ok() ? SendResult(request.header, SerializeMessage(*reply))
             : SendStatus(request.header, reply.status());
}

void DiskConnection::HandleGetProgress(const Frame& request) {
  pb::ProgressRequest message;
  if (!ParseRequest(request, message)) return;
  if (message.has_proof()) guard_.PresentGrant(message.proof());
  if (!AdmitRequest(request.header, guard_.CheckDiskAccess())) return;
  if (message.has_proof()) return SendReply(request.header, FrameStatus::kOk);
  if (message.has_confirmed_stream()) return ConfirmStream(request.header, message.confirmed_stream());
  pb::ProgressReply reply = disk_.prober.PollProgress(message);
  reply.set_is_failing_writes(disk_.store->IsFailingWrites());
  if (message.has_opening_stream()) {
    const pb::StreamId& stream = message.opening_stream();
    if (!AdmitRequest(request.header, guard_.CheckReplicaAccess(stream.replica_id(), 0))) return;
    LocalReplica* replica = disk_.replica_table.FindReplica(stream.replica_id()).value_or(nullptr);
    if (auto pending = replica == nullptr ? std::nullopt : replica->GetPendingOpenReply(stream))
      *reply.mutable_pending_open() = *std::move(pending);
  }
  disk_.reporter.ProbeCapacity(DecodeThroughput(message.required_capacity()),
                               DecodeThroughput(message.required_share()));
  if (const ReplicaId replica_id = message.reported_replica_id(); replica_id != 0) {
    disk_.reporter.FillReport(*reply.mutable_overload());
    const auto stream = disk_.stream_keys.find(replica_id);
    if (stream != disk_.stream_keys.end() &&
        guard_.CheckReplicaAccess(replica_id, 0) == AccessGuard::Access::kAllowed)
      disk_.scheduler.ReportStream(stream->second, *reply.mutable_overload());
  }
  SendReply(request.header, FrameStatus::kOk, {}, SerializeMessage(reply));
}

void DiskConnection::ConfirmStream(const FrameHeader& request, const pb::StreamId& stream) {
  if (!AdmitRequest(request, guard_.CheckReplicaAccess(stream.replica_id(), 0))) return;
  const LocalReplica* replica = FindReplica(request, stream.replica_id());
  if (replica == nullptr) return;
  pb::ProgressReply reply;
  reply.set_is_stream_current(replica->IsCurrentStream(stream));
  SendReply(request, FrameStatus::kOk, {}, SerializeMessage(reply));
}

void DiskConnection::HandleWatchReadLatency(const Frame& request) {
  if (!AdmitRequest(request.header, guard_.CheckDiskAccess())) return;
  if (latency_watch_) {
    return SendError(request.header, FrameStatus::kInvalidRequest,
                     fmt::format("the connection already has the watch request_id={}",
                                 latency_watch_->request.request_id));
  }
  pb::ReadLatency known_latency;
  if (!ParseRequest(request, known_latency)) return;
  if (!latency_subscription_)
    latency_subscription_.emplace(disk_.latency_monitor, [this] { AnswerWatchIfChanged(); });
  latency_watch_ = {request.header, known_latency.microseconds()};
  if (known_latency.replica_id() != 0 &&
      guard_.CheckReplicaAccess(known_latency.replica_id(), 0) == AccessGuard::Access::kAllowed)
    latency_watch_->replica_id = known_latency.replica_id();
  AnswerWatchIfChanged();
}

void DiskConnection::AnswerWatchIfChanged() {
  pb::ReadLatency latency;
  latency.set_microseconds(disk_.latency_monitor.GetLatency() / 1us);
  if (!latency_watch_) return;
  if (const auto entry = disk_.suspect_ranges.extract(latency_watch_->replica_id))
    *latency.mutable_suspect_ranges() = EncodeRanges(entry.mapped().GetRuns());
  if (latency_watch_->known_microseconds == latency.microseconds() && !latency.has_suspect_ranges()) return;
  SendReply(std::exchange(latency_watch_, std::nullopt)->request, FrameStatus::kOk, {},
            SerializeMessage(latency));
}

bool DiskConnection::ParseRequest(const Frame& request, google::protobuf::MessageLite& message,
                                  size_t max_size) {
  if (ParseMessage(request.payload, message) && message.ByteSizeLong() <= max_size) return true;
  SendError(request.header, FrameStatus::kInvalidRequest,
            fmt::format("the payload of {} bytes is not a {} of at most {} bytes", request.payload.size(),
                        message.GetTypeName(), max_size));
  return false;
}

bool DiskConnection::AdmitRequest(const FrameHeader& request, AccessGuard::Access access) {
  if (access == AccessGuard::Access::kAllowed) return true;
  if (access == AccessGuard::Access::kNotFound) {
    SendError(request, FrameStatus::kNotFound, "the disk has no such replica of the volume");
  } else {
    SendReply(request, FrameStatus::kAccessDenied);
  }
  return false;
}

LocalReplica* DiskConnection::FindReplica(const FrameHeader& request, ReplicaId replica_id) {
  const absl::StatusOr<LocalReplica*> replica = disk_.replica_table.FindReplica(replica_id);
  if (!replica.ok()) SendError(request, FrameStatus::kNotFound, replica.status().message());
  return replica.value_or(nullptr);
}

bool DiskConnection::AdmitMetadataUpdate(const FrameHeader& request, const LocalReplica& replica) {
  const absl::Status status = replica.CheckUpdateCapacity();
  if (!status.ok()) SendError(request, FrameStatus::kUnavailable, status.message());
  return status.ok();
}

StatusCallback DiskConnection::MakeReplyCallback(const FrameHeader& request) {
  return scope_.Bind([this, request](const absl::Status& status) { SendStatus(request, status); });
}

}  // namespace sidewinder
