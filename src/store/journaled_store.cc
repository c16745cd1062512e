#include "store/journaled_store.h"

#include "base/check.h"
#include "base/coverage.h"
#include "base/damage.h"
#include "base/refusal.h"
#include "base/status_macros.h"
#include "fmt/core.h"
#include "store/run_concurrently.h"
#include "store/write_planner.h"

namespace sidewinder {
namespace {

constexpr Duration kReleaseInterval = 2ms;
constexpr Duration kWaitingPeakLifetime = 1s;
// Metadata is ordered as one byte after the data.
constexpr ByteRange kMetadataRange{kMaxVolumeSize, 1};
constexpr ByteRange kWholeReplicaRange{0, kMetadataRange.end()};

void CheckRange(ByteRange range, uint64_t max_length) {
  SW_CHECK(range.length > 0 && range.length <= max_length);
  SW_CHECK(range.IsAligned(kSectorSize) && range.FitsIn(kMaxVolumeSize));
}

absl::Status MakeNotFoundError(ReplicaId replica_id) {
  return absl::NotFoundError(fmt::format("replica_id={:016x} is not on this disk", replica_id));
}

// Only the latest write of each byte is visible here, which is why a write inherits its predecessors'
// failure.
bool OverlapsFailedMutation(const ReplicaHandle& handle, ByteRange range) {
  if (handle.failed_mutation_count == 0) return false;
  bool has_failure = false;
  handle.order.ForEachOverlap(
      range, [&](ByteRange, const Mutation& write) { has_failure |= write.failure_number != 0; });
  return has_failure;
}

absl::StatusOr<Buffer> RejectPoison(const Poison& poison, uint64_t offset, absl::StatusOr<Buffer> data) {
  std::vector<ByteRange> damaged_ranges;
  std::vector<SectorChecksum> lost_checksums;
  for (uint64_t position = 0; data.ok() && position < data->size(); position += kSectorSize) {
    if (!poison.IsPoisoned(data->span().subspan(position))) continue;
    AppendRange(damaged_ranges, {offset + position, kSectorSize});
    lost_checksums.push_back(poison.LoadLostChecksum(data->span().subspan(position)));
  }
  if (damaged_ranges.empty()) return data;
  CountRareBranch("store.damaged_read");
  return MakeDamageError(damaged_ranges, poison.HasUnreadableSector(data->span()), lost_checksums);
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
    handles_[replica.replica_id] = {replica.replica_id, replica_number, &replica};
  }
  state_->disk.RetryOnError(
      [this](const absl::Status& status) { status.ok() ? AdmitWaitingRequests() : HandleDiskError(status); });
  state_->cache.SetClient(
      {[this] { return CountOutstandingWrites(); }, [this] { return journal_.GetFillRatio(); }});
  trimmer_.StartTrimming();
  ScheduleExtentRelease();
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
    usage.unprotected_bytes += state_->extents.GetUnprotectedSize(replica_number);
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
  std::vector<ByteRange> parts = state_->extents.GetValidRanges(handle.replica_number, range);
  for (const Mutation& mutation : pipeline_.mutations()) {
    if (mutation.handle == &handle && mutation.IsWrite() && mutation.range.Overlaps(range)) {
      parts.push_back(mutation.range.Intersect(range));
    }
  }
  std::ranges::sort(parts, {}, &ByteRange::offset);
  std::vector<ByteRange> ranges;
  for (const ByteRange part : parts) AppendRange(ranges, part);
  return ranges;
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
  for (const ByteRange range : ListSuspectRanges(*state_)) {
    ForEachPart(AlignOutward(range, kBlockSize), state_->layout.GetUnitSize(), [&](ByteRange part) {
      const auto replica = state_->replicas.find(state_->extents.FindOwner(part.offset));
      if (replica == state_->replicas.end()) return;
      ranges[replica->second.replica_id].Add({state_->extents.GetReplicaOffset(part.offset), part.length});
    });
  }
  return ranges;
}

uint64_t JournaledStore::GetUnprotectedBytes(ReplicaId replica_id) const {
  return state_->extents.GetUnprotectedSize(GetHandle(replica_id).replica_number);
}

std::vector<ByteRange> JournaledStore::GetUnprotectedRanges(ReplicaId replica_id, ByteRange range) const {
  if (GetUnprotectedBytes(replica_id) == 0) return {};
  return state_->extents.GetValidRanges(GetHandle(replica_id).replica_number, range,
                                        /*skips_protected=*/true);
}

void JournaledStore::ProtectRange(ReplicaId replica_id, ByteRange range, StatusCallback callback) {
  CheckRange(range, kMaxTransferSize);
  const ReplicaHandle* handle = FindUsableHandle(replica_id);
  if (handle == nullptr) return PostResult(std::move(callback), MakeNotFoundError(replica_id));
  if (!state_->area.IsAllocated())
    return PostResult(std::move(callback),
                      absl::ResourceExhaustedError("the disk has no room for checksums"));
  reader_.ReadRange(handle->replica_number, range, TrafficClass::kBackground,
                    [this, replica_number = handle->replica_number, range,
                     callback = std::move(callback)](absl::StatusOr<Buffer> data) mutable {
                      if (!data.ok()) return callback(data.status());
                      ProtectData(*state_, replica_number, range, *data);
                      checkpoints_.HandleChange();
                      callback(absl::OkStatus());
                    });
}

void JournaledStore::CreateReplica(ReplicaId replica_id, std::string metadata, StatusCallback callback) {
  SubmitMetadata(RecordType::kCreateReplica, replica_id, metadata, std::move(callback));
}

void JournaledStore::DeleteReplica(ReplicaId replica_id, StatusCallback callback) {
  SubmitRequest(
      {.type = RecordType::kDeleteReplica, .replica_id = replica_id, .callback = std::move(callback)});
}

void JournaledStore::SetMetadata(ReplicaId replica_id, std::string metadata, StatusCallback callback) {
  SubmitMetadata(RecordType::kSetMetadata, replica_id, metadata, std::move(callback));
}

void JournaledStore::ClearIntent(ReplicaId replica_id, uint64_t sequence, StatusCallback callback) {
  ReplicaHandle* handle = FindUsableHandle(replica_id);
  if (handle == nullptr) return PostResult(std::move(callback), MakeNotFoundError(replica_id));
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
  CheckRange(read.range, kMaxTransferSize);
  const ReplicaHandle* handle = FindUsableHandle(read.replica_id);
  if (handle == nullptr) return PostResult(std::move(read.callback), MakeNotFoundError(read.replica_id));
  if (OverlapsFailedMutation(*handle, read.range)) {
    CountRareBranch("store.read_waits_for_retry");
    read.earlier_attempt_count = state_->disk.GetAttemptCount();
    return blocked_reads_.push_back(std::move(read));
  }
  reader_.ReadRange(handle->replica_number, read.range, read.traffic_class,
                    ReportDamage(read.range, std::move(read.callback)), read.mode);
}

void JournaledStore::ReadWithFailedWrites(ReplicaId replica_id, ByteRange range,
                                          ResultCallback<Buffer> callback) {
  CheckRange(range, kMaxTransferSize);
  const ReplicaHandle* handle = FindUsableHandle(replica_id);
  if (handle == nullptr) return PostResult(std::move(callback), MakeNotFoundError(replica_id));
  reader_.ReadRange(handle->replica_number, range, TrafficClass::kBackground,
                    ReportDamage(range, std::move(callback)), ReadMode::kIncludeUnappliedWrites);
}

ResultCallback<Buffer> JournaledStore::ReportDamage(ByteRange range, ResultCallback<Buffer> callback) {
  return [this, range, callback = std::move(callback)](absl::StatusOr<Buffer> data) mutable {
    callback(RejectPoison(state_->device.poison(), range.offset, std::move(data)));
  };
}

void JournaledStore::Write(ReplicaId replica_id, uint64_t offset, Buffer data, StoreWriteOptions options,
                           StatusCallback callback) {
  const ByteRange range{offset, data.size()};
  CheckRange(range, kMaxTransferSize);
  SubmitRequest({RecordType::kWrite, replica_id, range, std::move(data), options, std::move(callback)});
}

void JournaledStore::WriteZeroes(ReplicaId replica_id, ByteRange range, StoreWriteOptions options,
                                 StatusCallback callback) {
  CheckRange(range, kMaxVolumeSize);
  SubmitRequest({RecordType::kWriteZeroes, replica_id, range, {}, options, std::move(callback)});
}

void JournaledStore::WriteUnreadable(ReplicaId replica_id, ByteRange range, StoreWriteOptions options,
                                     StatusCallback callback) {
  CheckRange(range, kMaxTransferSize);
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

template <typename Callback>
void JournaledStore::PostResult(Callback callback, absl::Status status) {
  loop_.Post(scope_.Bind([callback = std::move(callback), status = std::move(status)]() mutable {
    callback(std::move(status));
  }));
}

void JournaledStore::SubmitMetadata(RecordType type, ReplicaId replica_id, const std::string& metadata,
                                    StatusCallback callback) {
  if (metadata.size() > kMaxMetadataSize) {
    return PostResult(std::move(callback),
                      absl::InvalidArgumentError(fmt::format("metadata_size={} exceeds the limit of {} bytes",
                                                             metadata.size(), kMaxMetadataSize)));
  }
  Buffer block = Buffer::AllocateZeroed(kBlockSize);
  std::ranges::copy(metadata, block.data());
  SubmitRequest({type, replica_id, {0, metadata.size()}, std::move(block), {}, std::move(callback)});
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
  if (request.type != RecordType::kWrite || free_count > kMaxTransferSize / kMinExtentSize) return false;
  // A mount would load the retained sectors of an extent's previous owner.
  if (!state_->has_retained_sectors) free_count += allocator.GetReusableCount();
  const ReplicaHandle* handle = FindUsableHandle(request.replica_id);
  return handle != nullptr &&
         CountMissingExtents(*state_, handle->replica_number, request.range) > free_count;
}

bool JournaledStore::AwaitsExtents(const Request& request) {
  const bool expects_free_extents =
      state_->extents.allocator().IsReclaiming() || relocations_.GetReplacementCount() > 0;
  if (!expects_free_extents || !LacksExtents(request)) return false;
  checkpoints_.ReclaimSpace();
  return true;
}

void JournaledStore::DispatchRequest(Request& request) {
  const auto is_predecessor = [&](const Request& earlier) {
    return request.IsData() && earlier.replica_id == request.replica_id &&
           earlier.range.Overlaps(request.range);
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
  absl::Status status = request.IsData() ? PlanData(request, mutation) : PlanMetadata(request, mutation);
  if (!status.ok()) return PostResult(std::move(request.callback), std::move(status));
  mutation.callback = std::move(request.callback);
  pipeline_.SubmitMutation(std::move(mutation));
}

absl::Status JournaledStore::PlanData(const Request& request, Mutation& mutation) {
  mutation.handle = FindUsableHandle(request.replica_id);
  if (mutation.handle == nullptr) return MakeNotFoundError(request.replica_id);
  if (LacksExtents(request)) {
    CountRareBranch("store.full");
    return SetRefusal(absl::ResourceExhaustedError(
                          fmt::format("the disk is full: capacity_bytes={}", GetUsage().capacity_bytes)),
                      true);
  }
  mutation.range = request.range;
  mutation.traffic_class = request.options.traffic_class;
  if (request.type == RecordType::kWrite) {
    partial_discards_.RemoveRange(mutation.handle->replica_number, request.range);
    PlanWrite(*state_, relocations_, request.data, request.options.sequence, pipeline_.AcceptsDirectWrites(),
              mutation);
  } else {
    PlanWriteZeroes(relocations_, request.options.sequence, mutation);
  }
  return absl::OkStatus();
}

// A creation or deletion that has failed is still pending, so repeating it just adds another record.
absl::Status JournaledStore::PlanMetadata(const Request& request, Mutation& mutation) {
  const ReplicaId replica_id = request.replica_id;
  if (request.type == RecordType::kCreateReplica) SW_RETURN_IF_ERROR(AddHandle(replica_id));
  const bool is_known = request.type == RecordType::kSetMetadata ? FindUsableHandle(replica_id) != nullptr
                                                                 : handles_.contains(replica_id);
  if (!is_known) return MakeNotFoundError(replica_id);
  ReplicaHandle& handle = handles_.at(replica_id);
  handle.is_deleting = request.type == RecordType::kDeleteReplica;
  mutation.handle = &handle;
  mutation.range = handle.is_deleting ? kWholeReplicaRange : kMetadataRange;
  const JournalRecord record{.type = request.type,
                             .replica_number = handle.replica_number,
                             .range = request.range,
                             .operand = replica_id};
  mutation.entries.push_back({record, request.data, ComputeSectorChecksums(request.data.span())});
  return absl::OkStatus();
}

absl::Status JournaledStore::AddHandle(ReplicaId replica_id) {
  if (const auto handle = handles_.find(replica_id); handle != handles_.end()) {
    if (handle->second.replica == nullptr && !handle->second.is_deleting) return absl::OkStatus();
    return absl::AlreadyExistsError(fmt::format("replica_id={:016x} is already on this disk", replica_id));
  }
  if (handles_.size() >= state_->layout.max_replica_count) {
    return absl::ResourceExhaustedError(fmt::format("the disk already holds max_replica_count={} replicas",
                                                    state_->layout.max_replica_count));
  }
  handles_[replica_id] = {.replica_id = replica_id, .replica_number = ++state_->last_replica_number};
  return absl::OkStatus();
}

void JournaledStore::HandleApplied(const Mutation& mutation) {
  reader_.HandleApplied(mutation);
  for (const JournalEntry& entry : mutation.entries) {
    if (entry.record.type != RecordType::kRelocation) continue;
    relocations_.FinishRelocation(entry.record);
    trimmer_.KeepReplacedExtent();
  }
  if (mutation.range.Overlaps(kMetadataRange)) {
    ReplicaHandle& handle = *mutation.handle;
    const auto replica = state_->replicas.find(handle.replica_number);
    handle.replica = replica == state_->replicas.end() ? nullptr : &replica->second;
    if (handle.replica == nullptr && handle.order.IsEmpty()) handles_.erase(ReplicaId{handle.replica_id});
    ScheduleExtentRelease();
  }
  if (mutation.entries.front().record.type == RecordType::kWriteZeroes) FreeDiscardedUnits(mutation);
  checkpoints_.HandleChange();
  mark_writer_.ScheduleWrite();
  for (BlockedRead& read : std::exchange(blocked_reads_, {})) {
    const ReplicaHandle* handle = FindUsableHandle(read.replica_id);
    if (handle != nullptr && OverlapsFailedMutation(*handle, read.range)) {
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
    if (handle.order.HasOverlap(part) ||
        state_->extents.GetValidRanges(handle.replica_number, part).empty() ||
        !partial_discards_.AddDiscard(handle.replica_number, part))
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
  if (state_->deleted_replicas.empty() || release_timer_.IsPending()) return;
  release_timer_.Start(kReleaseInterval, [this] {
    ReleaseDeletedExtents(*state_);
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
  for (std::list<Request>* queue : {&waiting_metadata_, &waiting_for_extents_, &waiting_data_}) {
    while (!queue->empty() && state_->disk.IsErrorNewerThan(queue->front().earlier_attempt_count)) {
      StatusCallback callback = std::move(queue->front().callback);
      queue->pop_front();
      callback(status);
    }
  }
}

}  // namespace sidewinder
