#pragma once

#include "tests/simulation/world/world.h"

namespace sidewinder {

// Runs start(callback) and waits for the callback.
template <typename Result, typename Start>
absl::StatusOr<Result> WaitForResult(Scheduler& scheduler, Start start) {
  std::optional<absl::StatusOr<Result>> result;
  start([&](absl::StatusOr<Result> value) { result = std::move(value); });
  if (!scheduler.RunUntil([&] { return result.has_value(); }))
    return absl::DeadlineExceededError("the store does not answer");
  return *std::move(result);
}

// Starts a scrub if the volume has an owner, and reports any mismatch as a violation.
void StartCheckedScrub(World& world, VolumeId volume_id, StatusCallback callback);

// Reads everything that was ever written through the owner, and scrubs the volume. Requires IsSettled.
void ReadBackVolume(World& world, VolumeId volume_id);

// Cuts the power of every node, mounts the disks without a server, and checks that each in-sync replica of
// the volumes alone holds what the guest last saw, and nothing else.
void CheckStoredReplicas(World& world, const std::vector<VolumeId>& volume_ids);

}  // namespace sidewinder
