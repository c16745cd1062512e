#include "replica/replica_copier.h"

#include "base/damage.h"
#include "base/range_set.h"
#include "base/status_macros.h"
#include "fmt/format.h"
#include "replica/store_operation.h"

namespace sidewinder {
namespace {

// Bounds the time and memory that one listing of allocated ranges takes.
constexpr uint64_t kListingWindowSize = 4 * kGiB;
constexpr Duration kCopyRetryDelay = 1s;
constexpr Duration kCopyRetryTimeout = 10s;

Frame MakeRequest(FrameType type, ByteRange range, Buffer payload = {}) {
  return {{.type = type, .flags = kBackgroundFlag, .offset = range.offset, .length = range.length},
          std::move(payload)};
}

}  // namespace

void ReplicaCopier::CopyReplica(ReplicaId source_id, ReplicaId target_id, StatusCallback callback) {
  if (const auto entry = copies_.find(target_id); entry != copies_.end()) {
    if (entry->second.source_id == source_id) std::swap(entry->second.callback, callback);
    return callback(
        absl::UnavailableError(fmt::format("a copy into replica_id={:016x} is running", target_id)));
  }
  const absl::StatusOr<LocalReplica*> target = disk_.replica_table.FindReplica(target_id);
  if (target.ok() && source_id != 0 && (*target)->metadata().copy_source_replica_id() == source_id) {
    // The update that ended the copy may have failed.
    const absl::Status status = (*target)->CheckUpdateCapacity();
    return status.ok() ? (*target)->SetCopySource(source_id, std::move(callback)) : callback(status);
  }
  if (absl::Status status = FindWritableTarget(source_id, target_id).status(); !status.ok()) {
    return callback(std::move(status));
  }
  Copy& copy = copies_[target_id] = {source_id, target_id, std::move(callback)};
  copy.stream_key =
      disk_.scheduler.AddStream(std::bind_front(&ReplicaCopier::StartRequest, this, std::ref(copy)));
  CopyNextRange(copy);
}

absl::StatusOr<LocalReplica*> ReplicaCopier::FindWritableTarget(ReplicaId source_id,
                                                                ReplicaId target_id) const {
  SW_RETURN_IF_ERROR(disk_.replica_table.FindReplica(source_id).status());
  SW_ASSIGN_OR_RETURN(LocalReplica* const target, disk_.replica_table.FindReplica(target_id));
  if (!target->metadata().has_fence()) return target;
  return absl::FailedPreconditionError(
      fmt::format("a host has opened the target replica_id={:016x}", target_id));
}

void ReplicaCopier::ListNextRanges(Copy& copy) const {
  for (; copy.remaining_ranges.empty() && copy.listed_size < kMaxVolumeSize;
       copy.listed_size += kListingWindowSize) {
    const auto ranges =
        disk_.store->GetAllocatedRanges(copy.source_id, {copy.listed_size, kListingWindowSize});
    copy.remaining_ranges.assign(ranges.begin(), ranges.end());
  }
}

bool ReplicaCopier::SplitAtDamage(Copy& copy, ByteRange range, const absl::Status& error) const {
  copy.damaged_ranges = GetDamagedRanges(error);
  if (copy.damaged_ranges.empty()) return false;
  RangeSet readable_ranges({&range, 1});
  readable_ranges.Remove(RangeSet(copy.damaged_ranges));
  std::ranges::copy(readable_ranges.GetRuns(), std::front_inserter(copy.remaining_ranges));
  if (MayDamageBeTemporary(error) && (!copy.retry_deadline || loop_.GetTime() < *copy.retry_deadline)) {
    for (const ByteRange run : std::exchange(copy.damaged_ranges, {})) copy.failed_ranges.Add(run);
  }
  return true;
}

void ReplicaCopier::RetryFailedRanges(Copy& copy) {
  if (!copy.retry_deadline) copy.retry_deadline = loop_.GetTime() + kCopyRetryTimeout;
  std::ranges::copy(std::exchange(copy.failed_ranges, {}).GetRuns(),
                    std::back_inserter(copy.remaining_ranges));
  if (!copy.retry_timer) copy.retry_timer = std::make_unique<Timer>(loop_);
  copy.retry_timer->Start(kCopyRetryDelay, [this, &copy] { CopyNextRange(copy); });
}

void ReplicaCopier::CopyNextRange(Copy& copy) {
  const absl::StatusOr<LocalReplica*> target = FindWritableTarget(copy.source_id, copy.target_id);
  if (!target.ok()) return FinishCopy(copy, target.status());
  if (!copy.damaged_ranges.empty()) {
    Frame request = MakeRequest(FrameType::kWriteZeroes, copy.damaged_ranges.back());
    request.header.flags |= kChecksumFlag;
    copy.damaged_ranges.pop_back();
    return disk_.scheduler.SubmitRequest(copy.stream_key, std::move(request));
  }
  ListNextRanges(copy);
  if (copy.remaining_ranges.empty() && !copy.failed_ranges.IsEmpty()) return RetryFailedRanges(copy);
  if (copy.remaining_ranges.empty()) {
    return (*target)->SetCopySource(copy.source_id,
                                    std::bind_front(&ReplicaCopier::FinishCopy, this, std::ref(copy)));
  }
  ByteRange& remainder = copy.remaining_ranges.front();
  const ByteRange range{remainder.offset, std::min(remainder.length, kMaxDataLength)};
  remainder = {range.end(), remainder.length - range.length};
  if (remainder.length == 0) copy.remaining_ranges.pop_front();
  disk_.scheduler.SubmitRequest(copy.stream_key, MakeRequest(FrameType::kRead, range));
}

void ReplicaCopier::StartRequest(Copy& copy, Frame request, const FairQueue::StartedRequest& started) {
  const FrameHeader& header = request.header;
  const auto finish = [this, &copy, header, started](absl::StatusOr<Buffer> data) {
    disk_.scheduler.FinishRequest(started);
    disk_.damage.RecordResult(header.IsWrite() ? copy.target_id : copy.source_id, header, data.status());
    if (!data.ok())
      return SplitAtDamage(copy, header.range(), data.status()) ? CopyNextRange(copy)
                                                                : FinishCopy(copy, data.status());
    disk_.background_byte_count += header.length;
    if (header.IsWrite()) return CopyNextRange(copy);
    disk_.scheduler.SubmitRequest(copy.stream_key,
                                  MakeRequest(FrameType::kWrite, header.range(), *std::move(data)));
  };

  // Either replica may have been deleted or opened while the request was queued.
  const absl::StatusOr<LocalReplica*> target = FindWritableTarget(copy.source_id, copy.target_id);
  if (!target.ok()) return loop_.Post(scope_.Bind(std::bind_front(finish, target.status())));
  LocalReplica& replica = header.IsWrite() ? **target : **disk_.replica_table.FindReplica(copy.source_id);
  StartStoreOperation(*disk_.store, replica, std::move(request), finish);
}

void ReplicaCopier::FinishCopy(Copy& copy, absl::Status status) {
  disk_.scheduler.RemoveStream(copy.stream_key);
  copies_.extract(copy.target_id).mapped().callback(std::move(status));
}

}  // namespace sidewinder
