#include "replica/local_replica.h"

#include "base/check.h"
#include "base/coverage.h"
#include "base/range_set.h"
#include "fmt/format.h"
#include "protocol/frame.h"
#include "protocol/messages.h"
#include "protocol/replica_label.h"
#include "store/ranges.h"

namespace sidewinder {
namespace {

constexpr uint64_t kMaxMetadataUpdateCount = 256;
constexpr size_t kMaxLastWriteCount = 8192;  // Twice the writes that a host can have outstanding.

bool IsSameFence(const pb::Fence& left, const pb::Fence& right) {
  return GetVersion(left) == GetVersion(right) && left.session_id() == right.session_id();
}

// True if the mount of `mark` is neither `mount_id` nor one of its descendants.
bool IsMountAfterMark(uint64_t mount_id, WriteMark mark) {
  return mount_id != 0 && mount_id != mark.mount_id &&
         GetMountCount(mount_id) >= GetMountCount(mark.mount_id);
}

uint64_t GetLabelledSize(const std::string& encoded_label) {
  pb::ReplicaLabel label;
  return label.ParseFromString(encoded_label) ? label.size_bytes() : 0;
}

pb::ReplayedWrites EncodeReplayedWrites(const ReplayedWrites& replayed) {
  pb::ReplayedWrites message;
  message.set_base_sequence(replayed.base_sequence);
  message.set_is_truncated(replayed.is_truncated);
  for (const ReplayedWrites::Write& write : replayed.writes) {
    pb::ReplayedWrites::Write& entry = *message.add_writes();
    entry.set_offset(write.range.offset);
    entry.set_length(write.range.length);
    entry.set_sequence(write.sequence);
    entry.set_is_zero(write.is_zero);
  }
  return message;
}

void ReportUnflushedWrites(const ReplayedWrites& replayed, std::span<const WriteMark> mount_history,
                           const WriteMark& server_mark, pb::OpenReply& reply) {
  if (!EndsWithReadOnlyMount(mount_history)) return;
  ReplayedWrites unflushed;
  for (const ReplayedWrites::Write& write : replayed.unproven_writes) {
    if (!IsRecordInMark(server_mark, mount_history.rbegin()[1].mount_id, write.sequence))
      unflushed.writes.push_back(write);
  }
  *reply.mutable_unflushed_writes() = EncodeReplayedWrites(unflushed);
}

}  // namespace

LocalReplica::LocalReplica(Store& store, GenerationStore& generations, IntentListBudget& intent_list_budget,
                           ReplicaId id, pb::ReplicaMetadata metadata, bool is_new)
    : store_(store),
      generations_(generations),
      intent_list_budget_(intent_list_budget),
      id_(id),
      min_generation_(generations.LoadGeneration(id)),
      metadata_(std::move(metadata)),
      label_size_bytes_(GetLabelledSize(metadata_.label())),
      is_checked_(is_new),
      mount_write_sequence_(is_new ? 0 : store.GetLastWriteSequence(id)) {
  if (mount_write_sequence_ > metadata_.opened_mount_write_sequence())
    metadata_.set_written_mount_id(metadata_.opened_mount_id());
  if (!is_new && store.GetUnprotectedBytes(id) > 0) last_writes_.emplace();
  is_block_intent_complete_ = is_new || store.GetIntentRanges(id).empty();
  if (is_block_intent_complete_) metadata_.set_has_versioned_intent(true);
  if (!is_block_intent_complete_) {
    const ReplayedWrites replayed =
        store.GetReplayedWrites(id).value_or(ReplayedWrites{mount_write_sequence_});
    last_writes_base_sequence_ = replayed.base_sequence;
    for (const ReplayedWrites::Write& write : replayed.writes) AddIntent(write.range, /*sequence=*/0);
  }
  metadata_.set_revoked_generation(
      std::max(metadata_.revoked_generation(), generations.LoadRevokedGeneration(id)));
  const WriteMark server_mark = is_new ? WriteMark{} : generations.LoadMark(id);
  has_server_mark_ = server_mark.mount_id != 0;
  if (!HasProvenRollback() && !IsMarkCovered(server_mark, store.GetMountHistory())) {
    CountRareBranch("replica.flagged_by_own_mark");
    metadata_.set_rolled_back(true);
    metadata_.clear_is_rollback_unproven();
    StoreMetadata([](const absl::Status&) {});  // The mark can disappear, or become older than the history.
  }
}

bool LocalReplica::IsLatestStream(const pb::StreamId& stream) const {
  return IsSameFence(stream.fence(), metadata_.fence()) &&
         stream.stream_number() == metadata_.stream_number();
}

void LocalReplica::ConfirmGeneration(uint64_t generation) {
  if (!min_generation_) RaiseMinGeneration(std::max(generation, metadata_.fence().generation()));
}

void LocalReplica::RaiseMinGeneration(uint64_t generation) {
  if (min_generation_ >= generation) return;
  min_generation_ = generation;
  generations_.StoreGeneration(id_, generation);
}

bool LocalReplica::IsFenced(const pb::StreamId& stream) const {
  if (stream.fence().generation() < min_generation_) return true;
  if (!metadata_.has_fence() || GetVersion(stream.fence()) > GetVersion(metadata_.fence())) return false;
  return !IsSameFence(stream.fence(), metadata_.fence()) ||
         stream.stream_number() <= metadata_.stream_number();
}

const pb::Fence& LocalReplica::GetPreviousFence(const pb::Fence& fence) const {
  return fence.session_id() == metadata_.fence().session_id() ? metadata_.previous_fence()
                                                              : metadata_.fence();
}

bool LocalReplica::IsGrantSuperseded(const pb::AccessGrant& grant) const {
  return grant.generation() <= metadata_.revoked_generation() ||
         (GetGrantVersion(grant) < GetGrantVersion(metadata_.grant()) &&
          HashHostName(grant.host()) != metadata_.grant().host_hash());
}

bool LocalReplica::AdoptGrant(const pb::AccessGrant& grant) {
  const bool has_grown = grant.size_bytes() > metadata_.granted_size_bytes();
  if (has_grown) metadata_.set_granted_size_bytes(grant.size_bytes());
  if (GetGrantVersion(grant) <= GetGrantVersion(metadata_.grant())) return has_grown;
  pb::StoredGrant& stored = *metadata_.mutable_grant();
  // A repair follows a guest only after a detach, which this server may have missed.
  const bool is_same_owner =
      HashHostName(grant.host()) == stored.host_hash() && (stored.is_repair() || !grant.is_repair());
  const uint64_t revoked_generation = grant.host().empty() ? grant.generation()
                                      : is_same_owner      ? 0
                                                           : stored.generation();
  if (revoked_generation > metadata_.revoked_generation()) {
    metadata_.set_revoked_generation(revoked_generation);
    generations_.StoreRevokedGeneration(id_, revoked_generation);
  }
  stored = MakeStoredGrant(grant);
  if (!is_same_owner && end_handler_) std::exchange(end_handler_, nullptr)();
  return true;
}

bool LocalReplica::IsInsideVolume(ByteRange range) const {
  return metadata_.granted_size_bytes() == 0 ||
         range.FitsIn(
             AlignUp(std::max(metadata_.granted_size_bytes(), label_size_bytes_), kVolumeEndAlignment));
}

// A failed update needs no retry: memory has the grant, and a controller repeats it after each mount.
void LocalReplica::StoreGrant(const pb::AccessGrant& grant) {
  const bool is_adopted = AdoptGrant(grant);
  if (is_adopted && CheckUpdateCapacity().ok()) StoreMetadata([](const absl::Status&) {});
}

void LocalReplica::OpenStream(const pb::StreamId& stream, bool accepts_read_only, Task end_handler,
                              ResultCallback<pb::OpenReply> callback) {
  SW_CHECK(min_generation_ && !IsFenced(stream));
  RaiseMinGeneration(stream.fence().generation());
  *metadata_.mutable_previous_fence() = pb::Fence(GetPreviousFence(stream.fence()));
  *metadata_.mutable_fence() = stream.fence();
  metadata_.mutable_fence()->DiscardUnknownFields();
  metadata_.set_stream_number(stream.stream_number());
  metadata_.set_opened_mount_id(store_.GetWriteMark().mount_id);
  metadata_.set_opened_mount_write_sequence(mount_write_sequence_);

  const auto is_fence_stored = std::make_shared<bool>(false);
  EndStreamAndDrain([this, accepts_read_only, is_fence_stored] {
    if (*is_fence_stored && !store_.IsFailingWrites()) return FinishOpen(absl::OkStatus());
    StoreMetadata([this, accepts_read_only, stream_index = closed_stream_count_](const absl::Status& status) {
      if (stream_index != closed_stream_count_) return;
      !status.ok() && accepts_read_only ? OpenIfReadable(status) : FinishOpen(status);
    });
  });
  end_handler_ = std::move(end_handler);
  open_callback_ = std::move(callback);
  // The fence need not wait for the drain. But repeated opens of a frozen disk must not queue one update
  // each.
  if (!drain_task_ || std::exchange(is_storing_early_fence_, true)) return;
  StoreMetadata([this, is_fence_stored](const absl::Status& status) {
    is_storing_early_fence_ = false;
    *is_fence_stored = status.ok();
  });
}

void LocalReplica::OpenIfReadable(const absl::Status& write_error) {
  CountRareBranch("replica.read_only_open");
  BeginOperation();
  store_.Probe(ProbeKind::kRead,
               [this, write_error, stream_index = closed_stream_count_](const absl::Status& status) {
                 if (stream_index == closed_stream_count_)
                   FinishOpen(status.ok() ? status : write_error, /*is_read_only=*/true);
                 EndOperation();
               });
}

void LocalReplica::FinishOpen(const absl::Status& status, bool is_read_only) {
  if (!status.ok()) return std::exchange(open_callback_, nullptr)(status);
  is_open_ = true;
  pb::OpenReply reply = MakeOpenReply();
  reply.set_is_read_only(is_read_only);
  std::exchange(open_callback_, nullptr)(std::move(reply));
}

std::optional<pb::OpenReply> LocalReplica::GetPendingOpenReply(const pb::StreamId& stream) {
  return open_callback_ && IsLatestStream(stream) ? std::optional(MakeOpenReply()) : std::nullopt;
}

void LocalReplica::ReportIntent(pb::OpenReply& reply) {
  // Without checksums, a widened range could spread damage.
  const size_t max_range_count =
      store_.GetUnprotectedBytes(id_) > 0 ? SIZE_MAX : intent_list_budget_.GetMaxRangeCount();
  *reply.mutable_intent_ranges() = EncodeRanges(GetExactIntentRanges(max_range_count));
  if (!is_block_intent_complete_)
    *reply.mutable_recent_write_ranges() = std::exchange(
        *reply.mutable_intent_ranges(), EncodeRanges(store_.GetWidenedIntentRanges(id_, max_range_count)));
  intent_list_budget_.RecordList(
      (reply.intent_ranges().runs_size() + reply.recent_write_ranges().runs_size()) / 2);
  const bool is_widened = is_block_intent_complete_
                              ? block_intent_.is_widened() || sector_intent_.is_widened()
                              : store_.IsIntentWidened(id_);
  if (!is_widened || !last_writes_ || store_.GetUnprotectedBytes(id_) == 0) return;
  RangeSet last_ranges;
  for (const auto& [range, sequence] : *last_writes_) last_ranges.Add(range);
  *reply.mutable_last_write_ranges() = EncodeRanges(last_ranges.GetRuns());
  if (metadata_.has_versioned_intent()) reply.set_last_writes_base_sequence(last_writes_base_sequence_);
}

pb::OpenReply LocalReplica::MakeOpenReply() {
  pb::OpenReply reply;
  reply.set_protocol_version(kProtocolVersion);
  *reply.mutable_previous_fence() = metadata_.previous_fence();
  if (metadata_.has_record()) *reply.mutable_record() = metadata_.record();
  ReportIntent(reply);
  *reply.mutable_intent_base_marks() = metadata_.intent_base_marks();
  for (const WriteMark mark : store_.GetMountHistory()) *reply.add_mount_history() = EncodeMark(mark);
  reply.set_supports_checksums(true);
  reply.set_has_unprotected_data(store_.GetUnprotectedBytes(id_) > 0);
  reply.set_last_write_sequence(store_.GetLastWriteSequence(id_));
  if (const auto sequence = store_.GetIntactWriteSequence(id_)) reply.set_intact_write_sequence(*sequence);
  if (const std::optional<ReplayedWrites>& replayed = store_.GetReplayedWrites(id_)) {
    *reply.mutable_replayed_writes() = EncodeReplayedWrites(*replayed);
    ReportUnflushedWrites(*replayed, store_.GetMountHistory(), generations_.LoadMark(id_), reply);
  }
  reply.set_has_server_mark(has_server_mark_);
  reply.set_is_written_since_mount(IsWrittenSinceMount());
  reply.set_was_in_sync(metadata_.has_last_in_sync_version() || IsInSync(metadata_.record(), id_));
  reply.set_rolled_back(metadata_.rolled_back());
  reply.set_may_lack_last_writes(metadata_.may_lack_last_writes() && !IsWrittenSinceMount());
  *reply.mutable_write_trackers() = write_trackers_.GetReports();
  return reply;
}

void LocalReplica::CloseStream() {
  is_open_ = false;
  ++closed_stream_count_;
  end_handler_ = nullptr;
  open_callback_ = nullptr;
  drain_task_ = nullptr;
}

void LocalReplica::EndStreamAndDrain(Task task) {
  if (end_handler_) {
    CountRareBranch("replica.stream_displaced");
    std::exchange(end_handler_, nullptr)();
  }
  if (operation_count_ == 0) return task();
  CountRareBranch("replica.drain_waits");
  drain_task_ = std::move(task);
}

void LocalReplica::EndOperation() {
  --operation_count_;
  if (drain_task_ && operation_count_ == (open_callback_ ? label_update_count_ : 0))
    std::exchange(drain_task_, nullptr)();
}

absl::Status LocalReplica::CheckUpdateCapacity() const {
  if (metadata_update_count_ < kMaxMetadataUpdateCount) return absl::OkStatus();
  return absl::UnavailableError(fmt::format(
      "{} metadata updates of replica_id={:016x} are waiting for the disk", metadata_update_count_, id_));
}

void LocalReplica::SetLabel(const std::string& label, StatusCallback callback) {
  if (!durable_label_) durable_label_ = metadata_.label();
  metadata_.set_label(MergeReplicaLabels(metadata_.label(), label));
  label_size_bytes_ = GetLabelledSize(metadata_.label());
  ++label_update_count_;
  StoreMetadata([this, label, stored_label = metadata_.label(),
                 callback = std::move(callback)](absl::Status status) mutable {
    --label_update_count_;
    if (status.ok() && durable_label_) durable_label_ = MergeReplicaLabels(*durable_label_, stored_label);
    if (status.ok() && stored_label == metadata_.label()) durable_label_.reset();
    callback(status.ok() || CanAcceptUnstoredLabel(label) ? absl::OkStatus() : std::move(status));
  });
}

bool LocalReplica::IsSoleMember() const {
  return metadata_.record().in_sync_replica_ids_size() == 1 && IsInSync(metadata_.record(), id_);
}

bool LocalReplica::MayLackLabelUpdate() const {
  const WriteMark record_mark = FindMark(metadata_.record().marks(), id_).value_or(WriteMark{});
  return durable_label_ || (IsSoleMember() && record_mark.mount_id != store_.GetWriteMark().mount_id);
}

bool LocalReplica::CanAcceptUnstoredLabel(const std::string& update) const {
  pb::ReplicaLabel label;
  pb::ReplicaLabel durable_label;
  if (!label.ParseFromString(update) || !durable_label.ParseFromString(GetDurableLabel()) ||
      label.size_bytes() != durable_label.size_bytes())
    return false;
  // A restore of etcd then learns from the list of skipped servers that labels may be missing.
  const auto is_self_or_lost = [&](ReplicaId member_id) {
    const auto index = std::ranges::find(label.replica_ids(), member_id) - label.replica_ids().begin();
    const auto bit_index =
        index < label.replica_ids_size() ? std::min<int>(index, kMaxReplicaCount) : kMaxReplicaCount;
    return member_id == id_ || ((label.lost_mask() >> bit_index) & 1) != 0;
  };
  return is_durable_sole_member_ ||
         (std::ranges::count(durable_member_ids_, id_) > 0 && label.lost_mask() != 0 &&
          std::ranges::all_of(durable_member_ids_, is_self_or_lost));
}

void LocalReplica::SetCopySource(ReplicaId source_id, StatusCallback callback) {
  metadata_.set_copy_source_replica_id(source_id);
  StoreMetadata(std::move(callback));
}

void LocalReplica::SetDamagedRuns(const pb::RangeList& ranges, StatusCallback callback) {
  *metadata_.mutable_damaged_runs() = ranges.runs();
  StoreMetadata(std::move(callback));
}

void LocalReplica::StoreRecord(const pb::StoreRecordRequest& request, StatusCallback callback) {
  is_checked_ = true;
  metadata_.clear_may_lack_last_writes();
  if (request.has_record() &&
      (!metadata_.has_record() || GetVersion(request.record()) > GetVersion(metadata_.record()))) {
    if (const pb::MembershipRecord& previous = metadata_.record();
        IsInSync(previous, id_) && !IsInSync(request.record(), id_)) {
      pb::RecordVersion& version = *metadata_.mutable_last_in_sync_version();
      version.set_generation(previous.generation());
      version.set_incarnation(previous.incarnation());
      version.set_proposal_number(previous.proposal_number());
    }
    *metadata_.mutable_record() = request.record();
  }
  if (request.rolled_back() && !metadata_.rolled_back()) {
    metadata_.set_rolled_back(true);
    metadata_.set_is_rollback_unproven(true);
  }
  // The host that confirmed a tracker may have trusted this replica's intent.
  if (request.rolled_back()) write_trackers_.Clear();
  StoreMetadata(std::move(callback));
}

void LocalReplica::RecordWrite(ByteRange range, uint64_t sequence) {
  write_trackers_.RecordWrite(range);
  AddIntent(range, sequence);
}

void LocalReplica::AddIntent(ByteRange range, uint64_t sequence) {
  if (last_writes_) {
    if (last_writes_->size() == kMaxLastWriteCount) {
      // A replayed write is listed with sequence 0.
      last_writes_base_sequence_ =
          std::max({last_writes_base_sequence_, last_writes_->front().second, mount_write_sequence_});
      last_writes_->pop_front();
    }
    last_writes_->emplace_back(range, sequence);
  }
  const uint64_t start = std::min(AlignUp(range.offset, kBlockSize), range.end());
  const uint64_t end = std::max(AlignDown(range.end(), kBlockSize), start);
  if (range.offset < start) sector_intent_.AddRange({range.offset, start - range.offset}, sequence);
  if (start < end) block_intent_.AddRange({start, end - start}, sequence);
  if (end < range.end()) sector_intent_.AddRange({end, range.end() - end}, sequence);
}

std::vector<ByteRange> LocalReplica::GetExactIntentRanges(size_t max_range_count) const {
  std::vector<ByteRange> parts;
  std::ranges::merge(block_intent_.GetRanges(max_range_count), sector_intent_.GetRanges(max_range_count),
                     std::back_inserter(parts), {}, &ByteRange::offset, &ByteRange::offset);
  std::vector<ByteRange> ranges;
  for (const ByteRange part : parts) AppendRange(ranges, part);
  return ranges;
}

void LocalReplica::RecordWriteSuccess() {
  if (!store_mark_) store_mark_ = generations_.OpenMarkWriter(id_);
  store_mark_(store_.GetWriteMark());
}

void LocalReplica::ClearBlockIntent(uint64_t sequence) {
  // Only a failed write that the store still retries can be outstanding with such a sequence.
  if (store_.IsFailingWrites()) return;
  for (IntentMap* intent : {&block_intent_, &sector_intent_})
    intent->ClearRegions(sequence, [](ByteRange) { return false; });
  if (last_writes_) std::erase_if(*last_writes_, [&](const auto& write) { return write.second <= sequence; });
  is_block_intent_complete_ = true;
  metadata_.set_has_versioned_intent(true);
}

void LocalReplica::ClearIntent(const pb::ClearIntentRequest& request, StatusCallback callback) {
  write_trackers_.Clear();  // Every resync has ended.
  *metadata_.mutable_intent_base_marks() = request.marks();
  StoreMetadata([this, sequence = request.sequence(), stream_index = closed_stream_count_,
                 callback = std::move(callback)](absl::Status status) mutable {
    if (stream_index != closed_stream_count_) status.Update(absl::AbortedError("the stream has ended"));
    if (!status.ok()) return callback(status);
    BeginOperation();
    store_.ClearIntent(id_, sequence,
                       [this, sequence, callback = std::move(callback)](absl::Status status) mutable {
                         if (status.ok()) ClearBlockIntent(sequence);
                         EndOperation();
                         callback(std::move(status));
                       });
  });
}

bool LocalReplica::IsChecked(WriteMark lost_mark) const {
  const WriteMark checked_mark = DecodeMark(metadata_.checked_mark());
  if (is_checked_ || IsWrittenSinceMount()) return true;
  // A restore of etcd can bring back an earlier mark of the same mount.
  if (checked_mark.mount_id == lost_mark.mount_id && checked_mark.sequence >= lost_mark.sequence) return true;
  // The mount of `lost_mark` does not descend from that of the last write, which the constructor has checked.
  if (IsMountAfterMark(generations_.LoadMark(id_).mount_id, lost_mark)) return true;
  return IsInSyncOnLaterMount(metadata_.record(), id_, lost_mark, store_.GetMountHistory());
}

void LocalReplica::RecordLostMark(WriteMark lost_mark, StatusCallback callback) {
  metadata_.clear_is_rollback_unproven();
  if (!IsChecked(lost_mark)) {
    // A host has checked the disk since that mark, and stored a write or a record. But this may be another
    // old copy, which only the mark of the last acknowledged write can tell.
    const WriteMark record_mark = FindMark(metadata_.record().marks(), id_).value_or(WriteMark{});
    if (IsMountAfterMark(metadata_.written_mount_id(), lost_mark) ||
        (IsInSync(metadata_.record(), id_) && IsMountAfterMark(record_mark.mount_id, lost_mark))) {
      CountRareBranch("replica.controller_mark_left_to_host");
      metadata_.set_may_lack_last_writes(true);
    } else {
      CountRareBranch("replica.flagged_by_controller_mark");
      metadata_.set_rolled_back(true);
    }
    write_trackers_.Clear();
    if (is_open_) std::exchange(end_handler_, nullptr)();  // The host's next open returns the flag.
  }
  *metadata_.mutable_checked_mark() = EncodeMark({lost_mark.mount_id, lost_mark.sequence});
  StoreMetadata(std::move(callback));
}

void LocalReplica::StoreMetadata(StatusCallback callback) {
  BeginOperation();
  ++metadata_update_count_;
  if (IsWrittenSinceMount()) metadata_.clear_may_lack_last_writes();
  is_durable_sole_member_ &= IsSoleMember();
  store_.SetMetadata(id_, metadata_.SerializeAsString(),
                     [this, update_number = ++last_update_number_,
                      callback = std::move(callback)](absl::Status status) mutable {
                       --metadata_update_count_;
                       if (status.ok() && update_number == last_update_number_) {
                         is_durable_sole_member_ = IsSoleMember();
                         durable_member_ids_ = metadata_.record().in_sync_replica_ids();
                       }
                       callback(std::move(status));
                       EndOperation();
                     });
}

}  // namespace sidewinder
