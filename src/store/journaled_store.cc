#include "store/journaled_store.h"

#include "base/check.h"
#include "base/coverage.h"
#include "base/refusal.h"
#include "base/status_macros.h"
#include "fmt/core.h"
#include "store/discard_planner.h"
#include "store/layer_records.h"
#include "store/run_concurrently.h"
#include "store/write_planner.h"

namespace sidewinder {
namespace {

constexpr Duration kReleaseInterval = 2ms;
constexpr Duration kWaitingPeakLifetime = 1s;
// Per replica. Each is retried for as long as the disk fails, and each open of the replica requests another.
constexpr size_t kMaxRetriedMetadataCount = 16;

// Only the latest write of each byte is visible here, which is why a write inherits its predecessors'
// failure.
bool OverlapsFailedMutation(const ReplicaHandle& handle, const std::list<Mutation>& mutations,
                            ByteRange range) {
  if (handle.failed_mutation_count == 0) return false;
  const auto is_failed_change = [&](const Mutation& write) {
    return write.handle == &handle && write.failure_number != 0 && write.GetChangedRange().Overlaps(range);
  };
  bool has_failure = false;
  bool has_failed_relocation = false;  // It hides the writes before it.
  handle.order.ForEachOverlap(range, [&](ByteRange, const Mutation& write) {
    has_failure |= is_failed_change(write);
    has_failed_relocation |= write.failure_number != 0 && write.staged_size > 0;
  });
  return has_failure || (has_failed_relocation && std::ranges::any_of(mutations, is_failed_change));
}

}  // namespace

JournaledStore::JournaledStore(EventLoop& loop, std::unique_ptr<StoreState> state)
    : loop_(loop),
      state_(std::move(state)),
      journal_(loop, state_->disk, state_->layout, state_->journal_seed, sequences_,
               [this] { AdmitWaitingRequests(); }),
      pipeline_(loop, *state_, journal_, sequences_,
                [this](const Mutation& mutation) { HandleApplied(mutation); }),
      reader_(loop, *state_, pipeline_.mutations()),
      trimmer_(loop, state_->device, state_->layout, state_->extents.allocator(),
               [this] { AdmitWaitingRequests(); }),
      checkpoints_(loop, *state_, journal_, sequences_, relocations_, [this] {
        AdmitWaitingRequests();
        trimmer_.StartTrimming();
      }) {
  for (auto& [replica_number, replica] : state_->replicas) {
    handles_[replica.replica_id] = {replica.replica_id, replica_number, replica.head->number,
                                    replica.head->tree_number, &replica};
  }
  state_->disk.RetryOnError(
      [this](const absl::Status& status) { status.ok() ? AdmitWaitingRequests() : HandleDiskError(status); });
  state_->cache.SetClient(
      {[this] { return CountOutstandingWrites(); }, [this] { return journal_.GetFillRatio(); }});
  state_->extents.SetUnpinHandler([this] {
    if (!waiting_for_extents_.empty()) loop_.Post(scope_.Bind([this] { AdmitWaitingRequests(); }));
  });
  trimmer_.StartTrimming();
  ScheduleExtentRelease();
  snapshots_.merger().ScheduleMerges();
}

StoreUsage JournaledStore::GetUsage() const {
  const uint64_t extent_size = state_->layout.extent_size;
  const uint64_t reserved_size = state_->area.extents().size() * extent_size;
  const uint64_t allocated_count =
      state_->extents.allocator().GetAllocatedCount() - relocations_.GetReplacementCount();
  const RemapTable& remap_table = state_->device.remap_table();
  StoreUsage usage{.capacity_bytes = state_->layout.GetDataSize() - reserved_size,
                   .allocated_bytes = allocated_count * extent_size - reserved_size,
                   .extent_size_bytes = extent_size,
                   .has_checksums = state_->area.IsAllocated(),
                   .remapped_block_count = remap_table.GetRemappedCount(),
                   .spare_block_count = remap_table.GetFreeSpareCount()};
  for (const auto& [replica_number, replica] : state_->replicas)
    usage.unprotected_bytes += state_->extents.GetUnprotectedSize(replica.head->number);
  return usage;
}

WriteMark JournaledStore::GetWriteMark() const {
  return pipeline_.durable_records().GetMark(state_->mounts.back().mount_id);
}

std::vector<WriteMark> JournaledStore::GetMountHistory() const {
  std::vector<WriteMark> history = state_->mounts;
  history.back() = GetWriteMark();
  return history;
}

std::vector<ReplicaId> JournaledStore::ListReplicas() const {
  std::vector<ReplicaId> replica_ids;
  for (const auto& [replica_number, replica] : state_->replicas) replica_ids.push_back(replica.replica_id);
  return replica_ids;
}

const std::string& JournaledStore::GetMetadata(ReplicaId replica_id) const {
  return GetHandle(replica_id).replica->metadata;
}

uint64_t JournaledStore::GetLastWriteSequence(ReplicaId replica_id) const {
  const ReplicaHandle& handle = GetHandle(replica_id);
  return std::max(handle.replica->last_write_sequence, handle.last_admitted_sequence);
}

std::vector<ByteRange> JournaledStore::GetWidenedIntentRanges(ReplicaId replica_id,
                                                              size_t max_range_count) const {
  return GetHandle(replica_id).replica->intent.GetRanges(max_range_count);
}

std::vector<ByteRange> JournaledStore::GetAllocatedRanges(ReplicaId replica_id, ByteRange range) const {
  const ReplicaHandle& handle = GetHandle(replica_id);
  return AddUnappliedRanges(ListAllocatedRanges(state_->extents, *handle.replica->head, range),
                            pipeline_.mutations(), handle.replica_number, range, /*includes_discards=*/false);
}

std::optional<uint64_t> JournaledStore::GetIntactWriteSequence(ReplicaId replica_id) const {
  return GetHandle(replica_id).replica->intact_write_sequence;
}

const std::optional<ReplayedWrites>& JournaledStore::GetReplayedWrites(ReplicaId replica_id) const {
  return GetHandle(replica_id).replica->replayed_writes;
}

bool JournaledStore::HasLostWrites(ReplicaId replica_id) const {
  return GetHandle(replica_id).replica->has_lost_writes;
}

bool JournaledStore::MayLackLastWrites(ReplicaId replica_id) const {
  return GetHandle(replica_id).replica->may_lack_last_writes;
}

std::map<ReplicaId, RangeSet> JournaledStore::GetSuspectRanges() const {
  std::map<ReplicaId, RangeSet> ranges;
  for (auto& [key, key_ranges] : snapshots_.ListSuspectLayerRanges()) {
    if (key.snapshot_id == 0) ranges[key.replica_id] = std::move(key_ranges);
  }
  return ranges;
}

void JournaledStore::SetDamageHandler(Task handler) {
  on_damage_ = std::move(handler);
  checkpoints_.SetDamageHandler([this] { on_damage_(); });
  snapshots_.merger().SetDamageHandler([this] { on_damage_(); });
}

uint64_t JournaledStore::GetUnprotectedBytes(ReplicaId replica_id) const {
  return state_->extents.GetUnprotectedSize(GetHead(replica_id).number);
}

std::vector<ByteRange> JournaledStore::GetUnprotectedRanges(ReplicaId replica_id, ByteRange range) const {
  if (GetUnprotectedBytes(replica_id) == 0) return {};
  return state_->extents.GetValidRanges(GetHead(replica_id).number, range,
                                        /*skips_protected=*/true);
}

void JournaledStore::ProtectRange(ReplicaId replica_id, ByteRange range, StatusCallback callback) {
  CheckRequestRange(range, kMaxTransferSize);
  const ReplicaHandle* handle = FindUsableHandle(replica_id);
  if (handle == nullptr) return PostResult(std::move(callback), MakeReplicaNotFoundError(replica_id));
  if (!state_->area.IsAllocated())
    return PostResult(std::move(callback),
                      absl::ResourceExhaustedError("the disk has no room for checksums"));
  reader_.ReadRange(*handle->replica->head, range, TrafficClass::kBackground,
                    [this, layer_number = handle->replica->head->number, range,
                     callback = std::move(callback)](absl::StatusOr<Buffer> data) mutable {
                      if (!data.ok()) return callback(data.status());
                      ProtectData(*state_, layer_number, range, *data);
                      checkpoints_.HandleChange();
                      callback(absl::OkStatus());
                    });
}

void JournaledStore::CreateReplica(ReplicaId replica_id, std::string metadata, StatusCallback callback) {
  CreateReplicaWithParent(
      replica_id, metadata, []() -> Layer* { return nullptr; }, std::move(callback));
}

void JournaledStore::CreateReplicaWithParent(ReplicaId replica_id, const std::string& metadata,
                                             absl::AnyInvocable<absl::StatusOr<Layer*>()> find_parent,
                                             StatusCallback callback) {
  SubmitMetadata(RecordType::kCreateReplica, replica_id, metadata, std::move(find_parent),
                 std::move(callback));
}

void JournaledStore::DeleteReplica(ReplicaId replica_id, StatusCallback callback) {
  SubmitMetadata(RecordType::kDeleteReplica, replica_id, "", nullptr, std::move(callback));
}

void JournaledStore::SetMetadata(ReplicaId replica_id, std::string metadata, StatusCallback callback) {
  SubmitMetadata(RecordType::kSetMetadata, replica_id, metadata, nullptr, std::move(callback));
}

void JournaledStore::ClearIntent(ReplicaId replica_id, uint64_t sequence, StatusCallback callback) {
  ReplicaHandle* handle = FindUsableHandle(replica_id);
  if (handle == nullptr) return PostResult(std::move(callback), MakeReplicaNotFoundError(replica_id));
  auto has_write = [handle](ByteRange region) { return handle->order.HasOverlap(region); };
  if (handle->replica->intent.ClearRegions(sequence, has_write) > 0) checkpoints_.HandleChange();
  PostResult(std::move(callback), absl::OkStatus());
}

void JournaledStore::Read(ReplicaId replica_id, ByteRange range, TrafficClass traffic_class,
                          ResultCallback<Buffer> callback) {
  StartRead({replica_id, range, traffic_class, std::move(callback), ReadMode::kNormal});
}

void JournaledStore::ReadAndScrub(ReplicaId replica_id, ByteRange range, TrafficClass traffic_class,
                                  ResultCallback<Buffer> callback) {
  StartRead({replica_id, range, traffic_class, std::move(callback), ReadMode::kReloadChecksums});
}

void JournaledStore::StartRead(BlockedRead read) {
  CheckRequestRange(read.range, kMaxTransferSize);
  const ReplicaHandle* handle = FindUsableHandle(read.replica_id);
  if (handle == nullptr)
    return PostResult(std::move(read.callback), MakeReplicaNotFoundError(read.replica_id));
  if (OverlapsFailedMutation(*handle, pipeline_.mutations(), read.range)) {
    CountRareBranch("store.read_waits_for_retry");
    read.earlier_attempt_count = state_->disk.GetAttemptCount();
    return blocked_reads_.push_back(std::move(read));
  }
  reader_.ReadRange(*handle->replica->head, read.range, read.traffic_class,
                    reader_.ReportDamage(read.range.offset, std::move(read.callback)), read.mode);
}

void JournaledStore::ReadWithFailedWrites(ReplicaId replica_id, ByteRange range,
                                          ResultCallback<Buffer> callback) {
  CheckRequestRange(range, kMaxTransferSize);
  const ReplicaHandle* handle = FindUsableHandle(replica_id);
  if (handle == nullptr) return PostResult(std::move(callback), MakeReplicaNotFoundError(replica_id));
  reader_.ReadRange(*handle->replica->head, range, TrafficClass::kBackground,
                    reader_.ReportDamage(range.offset, std::move(callback)),
                    ReadMode::kIncludeUnappliedWrites);
}

void JournaledStore::Write(ReplicaId replica_id, uint64_t offset, Buffer data, StoreWriteOptions options,
                           StatusCallback callback) {
  const ByteRange range{offset, data.size()};
  CheckRequestRange(range, kMaxTransferSize);
  SubmitRequest({RecordType::kWrite, replica_id, range, std::move(data), options, std::move(callback)});
}

void JournaledStore::WriteZeroes(ReplicaId replica_id, ByteRange range, StoreWriteOptions options,
                                 StatusCallback callback) {
  CheckRequestRange(range, kMaxVolumeSize);
  SubmitRequest({RecordType::kWriteZeroes, replica_id, range, {}, options, std::move(callback)});
}

void JournaledStore::WriteUnreadable(ReplicaId replica_id, ByteRange range, StoreWriteOptions options,
                                     StatusCallback callback) {
  CheckRequestRange(range, kMaxTransferSize);
  Buffer data = Buffer::Allocate(range.length);
  state_->device.poison().FillSectors(data.span());
  Write(replica_id, range.offset, std::move(data), options, std::move(callback));
}

void JournaledStore::StoreClusterId(ClusterId cluster_id, StatusCallback callback) {
  Superblock superblock = state_->superblock;
  superblock.identity.cluster_id = cluster_id;
  const absl::StatusOr<Buffer> block =
      state_->read_only_error.ok() ? EncodeSuperblock(superblock) : state_->read_only_error;
  if (!block.ok()) return loop_.Post(scope_.Bind(std::bind_front(std::move(callback), block.status())));
  const auto result = std::make_shared<absl::Status>();
  auto write_copy = [this, block = *block, result](size_t index, Task done) {
    state_->device.Write(index * kSuperblockCopyOffset, {block}, Durability::kDurable,
                         TrafficClass::kMetadata,
                         [result, done = std::move(done)](const absl::Status& status) mutable {
                           result->Update(status);
                           done();
                         });
  };
  RunConcurrently(2, 1, write_copy, [this, cluster_id, result, callback = std::move(callback)]() mutable {
    if (result->ok()) state_->superblock.identity.cluster_id = cluster_id;
    callback(*result);
  });
}

void JournaledStore::Probe(ProbeKind kind, StatusCallback callback) {
  state_->device.Probe(kind, std::move(callback));
}

const ReplicaHandle& JournaledStore::GetHandle(ReplicaId replica_id) const {
  const auto handle = handles_.find(replica_id);
  SW_CHECK(handle != handles_.end() && handle->second.replica != nullptr);
  return handle->second;
}

ReplicaHandle* JournaledStore::FindUsableHandle(ReplicaId replica_id) {
  const auto handle = handles_.find(replica_id);
  if (handle == handles_.end() || handle->second.replica == nullptr || handle->second.is_deleting)
    return nullptr;
  return &handle->second;
}

ReplicaHandle& JournaledStore::GetLayerHandle(Layer& layer) {
  if (layer.state == LayerState::kHead)
    return handles_.at(state_->replicas.at(layer.replica_number).replica_id);
  ReplicaHandle& handle = layer_handles_[layer.number];
  handle.layer_number = layer.number;
  handle.tree_number = layer.tree_number;
  return handle;
}

ReplicaHandle* JournaledStore::FindDataHandle(const Request& request) {
  if (request.snapshot_number == 0) return FindUsableHandle(request.replica_id);
  Layer* layer = state_->layers.FindLayer(request.snapshot_number);
  return layer != nullptr && layer->IsSnapshot() ? &GetLayerHandle(*layer) : nullptr;
}

template <typename Callback>
void JournaledStore::PostResult(Callback callback, absl::Status status) {
  loop_.Post(scope_.Bind([callback = std::move(callback), status = std::move(status)]() mutable {
    callback(std::move(status));
  }));
}

void JournaledStore::SubmitMetadata(RecordType type, ReplicaId replica_id, const std::string& metadata,
                                    absl::AnyInvocable<absl::StatusOr<Layer*>()> find_parent,
                                    StatusCallback callback) {
  if (metadata.size() > kMaxMetadataSize) {
    return PostResult(std::move(callback),
                      absl::InvalidArgumentError(fmt::format("metadata_size={} exceeds the limit of {} bytes",
                                                             metadata.size(), kMaxMetadataSize)));
  }
  auto plan = [=, this, find_parent = std::move(find_parent)](Mutation& mutation) mutable -> absl::Status {
    if (type == RecordType::kCreateReplica) {
      SW_ASSIGN_OR_RETURN(Layer * parent, find_parent());
      SW_RETURN_IF_ERROR(AddHandle(replica_id, parent));
    }
    return PlanMetadata(type, replica_id, metadata, mutation);
  };
  SubmitRequest(
      {.type = type, .replica_id = replica_id, .callback = std::move(callback), .plan = std::move(plan)});
}

void JournaledStore::SubmitAfterEarlierRecords(Request request) {
  request.earlier_attempt_count = state_->disk.GetAttemptCount();
  barrier_requests_.push_back({sequences_.GetLastSequence(), std::move(request)});
  ReleaseCompletedBarriers();
}

void JournaledStore::ReleaseCompletedBarriers() {
  while (!barrier_requests_.empty() &&
         barrier_requests_.front().sequence <= sequences_.GetCompletedSequence()) {
    Request request = std::move(barrier_requests_.front().request);
    barrier_requests_.pop_front();
    SubmitRequest(std::move(request));
  }
}

void JournaledStore::SubmitRequest(Request request) {
  if (!state_->read_only_error.ok())
    return PostResult(std::move(request.callback), SetRefusal(state_->read_only_error, true));
  std::list<Request>& queue = request.IsData() ? waiting_data_ : waiting_metadata_;
  if (queue.empty() && EnsureSpace(request)) return DispatchRequest(request);
  CountRareBranch("store.request_waits_for_space");
  request.earlier_attempt_count = state_->disk.GetAttemptCount();
  waiting_peak_count_ =
      std::max(HasWriteWaitedRecently() ? waiting_peak_count_ : 0, pipeline_.mutations().size());
  queue.push_back(std::move(request));
}

bool JournaledStore::HasWriteWaitedRecently() const {
  return HasWaitingWrite() || loop_.GetTime() - last_wait_time_ < kWaitingPeakLifetime;
}

// Once a write waits for space, the caller holds back the others. They still depend on write-back.
size_t JournaledStore::CountOutstandingWrites() const {
  return std::max(pipeline_.mutations().size() + waiting_data_.size(),
                  HasWriteWaitedRecently() ? waiting_peak_count_ : 0);
}

bool JournaledStore::EnsureSpace(const Request& request) {
  if (IsFailingWrites()) {
    const auto handle = handles_.find(request.replica_id);
    if (handle != handles_.end() && handle->second.metadata_mutation_count >= kMaxRetriedMetadataCount)
      return false;
  }
  // Admitting it would make its range unreadable for as long as the disk fails.
  if (request.IsData() && IsFailingWrites()) return false;
  const bool has_space = request.IsData() ? checkpoints_.HasSpaceForData() && !state_->cache.IsFull()
                                          : journal_.HasSpaceForMetadata();
  if (!has_space) checkpoints_.ReclaimSpace();
  return has_space;
}

bool JournaledStore::LacksExtents(const Request& request) {
  const ExtentAllocator& allocator = state_->extents.allocator();
  uint32_t free_count = allocator.GetFreeCount();
  const bool is_write = request.type == RecordType::kWrite;
  if (request.plan ||
      free_count > (is_write ? kMaxTransferSize : request.range.length + kMinExtentSize) / kMinExtentSize)
    return false;
  // A mount would load the retained sectors of an extent's previous owner.
  if (!state_->has_retained_sectors) free_count += allocator.GetReusableCount();
  const ReplicaHandle* handle = FindDataHandle(request);
  if (handle == nullptr) return false;
  if (is_write) return CountMissingExtents(*state_, handle->layer_number, request.range) > free_count;
  return CountMissingDiscardExtents(*state_, *state_->layers.FindLayer(handle->layer_number), request.range) >
         free_count;
}

bool JournaledStore::AwaitsExtents(const Request& request) {
  const bool expects_free_extents = state_->extents.allocator().IsReclaiming() ||
                                    state_->extents.HasPinnedEmptyExtent() ||
                                    relocations_.GetReplacementCount() > 0;
  if (!expects_free_extents || !LacksExtents(request)) return false;
  checkpoints_.ReclaimSpace();
  return true;
}

void JournaledStore::DispatchRequest(Request& request) {
  const auto is_predecessor = [&](const Request& earlier) {
    return request.IsData() && earlier.replica_id == request.replica_id &&
           earlier.snapshot_number == request.snapshot_number && earlier.range.Overlaps(request.range);
  };
  if (!AwaitsExtents(request) && std::ranges::none_of(waiting_for_extents_, is_predecessor))
    return AdmitRequest(request);
  request.earlier_attempt_count = state_->disk.GetAttemptCount();
  waiting_for_extents_.push_back(std::move(request));
}

void JournaledStore::AdmitWaitingRequests() {
  for (std::list<Request>& queue = waiting_for_extents_;
       !queue.empty() && !AwaitsExtents(queue.front()) && EnsureSpace(queue.front()); queue.pop_front())
    AdmitRequest(queue.front());
  for (std::list<Request>* queue : {&waiting_metadata_, &waiting_data_}) {
    for (; !queue->empty() && EnsureSpace(queue->front()); queue->pop_front()) {
      last_wait_time_ = loop_.GetTime();
      DispatchRequest(queue->front());
    }
  }
}

void JournaledStore::AdmitRequest(Request& request) {
  Mutation mutation;
  absl::Status status = request.plan ? request.plan(mutation) : PlanData(request, mutation);
  if (mutation.entries.empty()) return PostResult(std::move(request.callback), std::move(status));
  mutation.callback = std::move(request.callback);
  pipeline_.SubmitMutation(std::move(mutation));
}

absl::Status JournaledStore::PlanData(const Request& request, Mutation& mutation) {
  mutation.handle = FindDataHandle(request);
  mutation.is_layer_copy = request.snapshot_number != 0;
  if (mutation.handle == nullptr)
    return mutation.is_layer_copy ? absl::NotFoundError("the snapshot was deleted")
                                  : MakeReplicaNotFoundError(request.replica_id);
  if (LacksExtents(request)) {
    CountRareBranch("store.full");
    return SetRefusal(absl::ResourceExhaustedError(
                          fmt::format("the disk is full: capacity_bytes={}", GetUsage().capacity_bytes)),
                      true);
  }
  mutation.range = request.range;
  mutation.traffic_class = request.options.traffic_class;
  mutation.tolerates_torn_blocks = request.options.tolerates_torn_blocks;
  if (request.type == RecordType::kWrite) {
    partial_discards_.RemoveRange(mutation.handle->layer_number, request.range);
    PlanWrite(*state_, relocations_, request.data, request.options.sequence, pipeline_.AcceptsDirectWrites(),
              mutation);
  } else {
    PlanWriteZeroes(*state_, relocations_, request.options.sequence, mutation);
  }
  return absl::OkStatus();
}

// A creation or deletion that has failed is still pending, so repeating it just adds another record.
absl::Status JournaledStore::PlanMetadata(RecordType type, ReplicaId replica_id, const std::string& metadata,
                                          Mutation& mutation) {
  const bool is_known = type == RecordType::kSetMetadata ? FindUsableHandle(replica_id) != nullptr
                                                         : handles_.contains(replica_id);
  if (!is_known) return MakeReplicaNotFoundError(replica_id);
  ReplicaHandle& handle = handles_.at(replica_id);
  handle.is_deleting = type == RecordType::kDeleteReplica;
  mutation.handle = &handle;
  mutation.range = handle.is_deleting ? kWholeReplicaRange : kMetadataRange;
  JournalRecord record{.type = type, .replica_number = handle.replica_number, .operand = replica_id};
  if (type == RecordType::kCreateReplica) {
    const Layer* parent = state_->layers.FindLayer(handle.layer_number)->parent;
    record.layer_number = parent == nullptr ? 0 : parent->number;
  }
  mutation.entries.push_back(handle.is_deleting ? JournalEntry{record} : MakePayloadEntry(record, metadata));
  return absl::OkStatus();
}

absl::Status JournaledStore::CheckReplicaLimit(size_t new_replica_count) const {
  const size_t layer_count = state_->layers.layers().size();
  if (state_->last_replica_number < kMaxLayerNumber &&
      CountReplicaSlots(handles_.size() + new_replica_count, layer_count + 1) <=
          state_->layout.max_replica_count)
    return absl::OkStatus();
  return absl::ResourceExhaustedError(fmt::format(
      "the disk already holds max_replica_count={} replicas{}", state_->layout.max_replica_count,
      layer_count <= handles_.size()
          ? ""
          : fmt::format(", counting {} snapshot layers as one", SnapshotStore::kLayersPerReplicaSlot)));
}

absl::Status JournaledStore::AddHandle(ReplicaId replica_id, Layer* parent) {
  if (const auto handle = handles_.find(replica_id); handle != handles_.end()) {
    if (handle->second.replica == nullptr && !handle->second.is_deleting &&
        state_->layers.FindLayer(handle->second.layer_number)->parent == parent)
      return absl::OkStatus();
    return absl::AlreadyExistsError(fmt::format("replica_id={:016x} is already on this disk", replica_id));
  }
  SW_RETURN_IF_ERROR(CheckReplicaLimit(/*new_replica_count=*/1));
  const Layer& head = state_->layers.FindOrAddLayer(++state_->last_replica_number, parent);
  handles_[replica_id] = {replica_id, head.number, head.number, head.tree_number};
  return absl::OkStatus();
}

void JournaledStore::HandleApplied(const Mutation& mutation) {
  reader_.HandleApplied(mutation);
  for (const JournalEntry& entry : mutation.entries) {
    if (entry.record.type != RecordType::kRelocation) continue;
    relocations_.FinishRelocation(entry.record);
    trimmer_.KeepReplacedExtent();
  }
  const JournalRecord& first_record = mutation.entries.front().record;
  if (first_record.type == RecordType::kRemoveLayer) {
    layer_handles_.erase(first_record.layer_number);
    ScheduleExtentRelease();
  } else if (mutation.range.Overlaps(kMetadataRange)) {
    ReplicaHandle& handle = *mutation.handle;
    const auto replica = state_->replicas.find(handle.replica_number);
    handle.replica = replica == state_->replicas.end() ? nullptr : &replica->second;
    if (handle.replica == nullptr && handle.order.IsEmpty()) handles_.erase(ReplicaId{handle.replica_id});
    ScheduleExtentRelease();
  }
  if (first_record.IsDiscard() && !mutation.is_layer_copy) FreeDiscardedUnits(mutation);
  checkpoints_.HandleChange();
  snapshots_.HandleApplied(first_record);
  ReleaseCompletedBarriers();
  mark_writer_.ScheduleWrite();
  for (BlockedRead& read : std::exchange(blocked_reads_, {})) {
    const ReplicaHandle* handle = FindUsableHandle(read.replica_id);
    if (handle != nullptr && OverlapsFailedMutation(*handle, pipeline_.mutations(), read.range)) {
      blocked_reads_.push_back(std::move(read));
    } else {
      StartRead(std::move(read));
    }
  }
}

// The discard of a whole unit changes no data only if it precedes every later write, so it cannot wait for
// space.
void JournaledStore::FreeDiscardedUnits(const Mutation& discard) {
  const ReplicaHandle& handle = *discard.handle;
  const uint64_t unit_size = state_->layout.GetUnitSize();
  const auto add_part = [&](ByteRange part) {
    if (handle.order.HasOverlap(part) || state_->extents.GetValidRanges(handle.layer_number, part).empty() ||
        SplitDiscard(*state_, *handle.replica->head, part).front().NeedsExtent() ||
        !partial_discards_.AddDiscard(handle.layer_number, part))
      return;
    CountRareBranch("store.discards_merged");
    Request request{.type = RecordType::kWriteZeroes,
                    .replica_id = handle.replica_id,
                    .range = AlignOutward(part, unit_size),
                    .options = {.traffic_class = discard.traffic_class},
                    .callback = [](const absl::Status&) {}};
    if (EnsureSpace(request)) AdmitRequest(request);
  };
  ForEachRemainder(discard.range, AlignInward(discard.range, unit_size),
                   [&](ByteRange remainder) { ForEachPart(remainder, unit_size, add_part); });
}

void JournaledStore::ScheduleExtentRelease() {
  if (state_->removed_owners.empty() || release_timer_.IsPending()) return;
  release_timer_.Start(kReleaseInterval, [this] {
    ReleaseRemovedExtents(*state_);
    checkpoints_.HandleChange();
    ScheduleExtentRelease();
  });
}

// What waits could otherwise wait for as long as the disk keeps failing.
void JournaledStore::HandleDiskError(const absl::Status& error) {
  checkpoints_.ScheduleRetry();
  const absl::Status status = SetRefusal(error, true);
  while (!blocked_reads_.empty() &&
         state_->disk.IsErrorNewerThan(blocked_reads_.front().earlier_attempt_count)) {
    ResultCallback<Buffer> callback = std::move(blocked_reads_.front().callback);
    blocked_reads_.pop_front();
    callback(status);
  }
  while (!barrier_requests_.empty() &&
         state_->disk.IsErrorNewerThan(barrier_requests_.front().request.earlier_attempt_count)) {
    StatusCallback callback = std::move(barrier_requests_.front().request.callback);
    barrier_requests_.pop_front();
    callback(status);
  }
  for (std::list<Request>* queue : {&waiting_metadata_, &waiting_for_extents_, &waiting_data_}) {
    while (!queue->empty() && state_->disk.IsErrorNewerThan(queue->front().earlier_attempt_count)) {
      StatusCallback callback = std::move(queue->front().callback);
      queue->pop_front();
      callback(status);
    }
  }
}

}  // namespace sidewinder
