#include "tests/simulation/world/final_checks.h"

#include <fmt/format.h>

#include "base/coverage.h"
#include "base/damage.h"
#include "base/range_set.h"
#include "base/status_macros.h"
#include "store/store.h"

namespace sidewinder {
namespace {

// Cuts `ranges` into reads that a store accepts.
std::vector<ByteRange> SplitIntoReads(const std::vector<ByteRange>& ranges) {
  std::vector<ByteRange> reads;
  for (const ByteRange& range : ranges) {
    const uint64_t end = range.end();
    for (uint64_t offset = range.offset; offset < end; offset += kMiB)
      reads.push_back({offset, std::min(kMiB, end - offset)});
  }
  return reads;
}

bool AreAllSectorsLost(World& world, VolumeId volume_id, const RangeSet& ranges) {
  for (const ByteRange range : ranges.GetRuns()) {
    for (uint64_t offset = range.offset; offset < range.end(); offset += kSectorSize) {
      if (!world.corruption().HasLostSector(volume_id, {offset, kSectorSize}, MonotonicTime::max()))
        return false;
    }
  }
  return true;
}

absl::Status CheckStoredReplica(World& world, VolumeId volume_id, const pb::ReplicaLocation& replica) {
  LinearizabilityChecker& checker = world.guest(volume_id).checker();
  SimulatedLoop loop(world.scheduler());
  SimulatedDisk disk(loop, world.FindServer(replica.server()).medium(replica.disk_index()));
  SW_ASSIGN_OR_RETURN(const auto store,
                      WaitForResult<std::unique_ptr<Store>>(world.scheduler(), [&](auto callback) {
                        MountStore(loop, disk, {replica.server()}, callback);
                      }));
  if (std::ranges::count(store->ListReplicas(), replica.replica_id()) == 0)
    return absl::NotFoundError("the replica is missing");
  std::vector<ByteRange> ranges = store->GetAllocatedRanges(replica.replica_id(), {0, kMaxVolumeSize});
  std::ranges::copy(checker.ListWrittenRanges(), std::back_inserter(ranges));
  for (std::vector<ByteRange> reads = SplitIntoReads(ranges); !reads.empty();) {
    const ByteRange range = reads.back();
    reads.pop_back();
    const absl::StatusOr<Buffer> data = WaitForResult<Buffer>(world.scheduler(), [&](auto callback) {
      store->Read(replica.replica_id(), range, TrafficClass::kGuest, callback);
    });
    if (const RangeSet damaged_ranges(GetDamagedRanges(data.status()));
        !damaged_ranges.IsEmpty() && AreAllSectorsLost(world, volume_id, damaged_ranges)) {
      RangeSet readable_ranges({&range, 1});
      readable_ranges.Remove(damaged_ranges);
      std::ranges::copy(readable_ranges.GetRuns(), std::back_inserter(reads));
      continue;
    }
    SW_RETURN_IF_ERROR(data.status());
    SW_RETURN_IF_ERROR(checker.FinishRead(checker.StartRead(range), data->span()));
  }
  return absl::OkStatus();
}

}  // namespace

void StartCheckedScrub(World& world, VolumeId volume_id, StatusCallback callback) {
  SimulatedAttachment* owner = world.FindOwner(volume_id);
  if (owner == nullptr || owner->host().loop().IsPaused()) return;
  owner->product().Scrub(
      [&world, volume_id, callback = std::move(callback)](const absl::StatusOr<ScrubResult>& result) mutable {
        if (result.ok()) CountRareBranch("world.scrub_finished");
        if (result.ok() && result->mismatch_bytes != 0)
          world.ReportViolation(
              fmt::format("scrub mismatch: vol{} mismatch_bytes={}", volume_id, result->mismatch_bytes));
        if (result.ok() && result->snapshots.mismatch_bytes() != 0)
          world.ReportViolation(fmt::format("scrub mismatch: the snapshots of vol{}", volume_id));
        callback(result.status());
      });
}

void ReadBackVolume(World& world, VolumeId volume_id) {
  Guest& guest = world.guest(volume_id);
  SimulatedAttachment& owner = *world.FindOwner(volume_id);
  for (const ByteRange& range : SplitIntoReads(guest.checker().ListWrittenRanges())) {
    if (!range.FitsIn(owner.device().GetSize()))
      return world.ReportViolation(fmt::format("not healed: vol{} has shrunk", volume_id));
    guest.SubmitRequest(owner, GuestRequest::Kind::kRead, range);
  }
  // An earlier scrub may still be running.
  const auto scrub_status = std::make_shared<absl::Status>(absl::FailedPreconditionError("not started"));
  const auto is_finished = [&] {
    if (absl::IsFailedPrecondition(*scrub_status)) {
      *scrub_status = absl::DeadlineExceededError("the scrub does not end");
      StartCheckedScrub(world, volume_id,
                        [scrub_status](absl::Status status) { *scrub_status = std::move(status); });
    }
    return scrub_status->ok() && guest.GetOutstandingCount() == 0;
  };
  if (!world.WaitUntil(is_finished))
    world.ReportViolation(
        fmt::format("not healed: the final scrub of vol{} gave {}", volume_id, scrub_status->ToString()));
}

void CheckStoredReplicas(World& world, const std::vector<VolumeId>& volume_ids) {
  // A move that was commanded during the faults can add its empty replica at any later time.
  if (!world.WaitUntil(
          [&] { return std::ranges::all_of(volume_ids, std::bind_front(&World::IsSettled, &world)); }))
    return world.ReportViolation("not healed: a volume does not settle after its final scrub");
  world.controller().Crash();
  for (SimulatedHost& host : world.hosts()) host.LosePower();
  for (SimulatedServer& server : world.servers()) server.LosePower();
  for (const VolumeId volume_id : volume_ids) {
    for (const pb::ReplicaLocation& replica : world.GetVolumeRecord(volume_id).layout().replicas()) {
      const absl::Status status = CheckStoredReplica(world, volume_id, replica);
      if (!status.ok())
        world.ReportViolation(
            fmt::format("replica differs: vol{} on {}: {}", volume_id, replica.server(), status.ToString()));
    }
  }
}

}  // namespace sidewinder
