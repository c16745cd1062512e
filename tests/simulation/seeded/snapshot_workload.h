#pragma once

#include "tests/simulation/world/snapshot_tracker.h"

namespace sidewinder {

// Creates and deletes the snapshots of one volume at random.
class SnapshotWorkload {
 public:
  SnapshotWorkload(World& world, VolumeId volume_id);

  // Runs one step within about a network round trip, to hit the step that follows a rare event.
  void ScheduleImmediateStep();
  void Stop() { is_stopped_ = true; }
  // Requires that faults and guests have stopped. Waits for the backfills, checks every copy, and may revert
  // the volume under further faults, after which it has to heal again.
  void CheckSnapshots();
  // Compares the copies, deletes them, and waits until each replica is one layer again.
  void ScrubAndDeleteSnapshots();

 private:
  void RunPeriodically();
  void RunStep();
  bool HasRoom();
  bool WaitUntilBackfilled();
  void InjectRevertFault();
  void ScrubSnapshots();
  bool HasLayers();

  World& world_;
  const VolumeId volume_id_;
  SeededRandom& random_;
  const std::unique_ptr<SnapshotTracker> tracker_;
  const Duration max_interval_;
  const size_t max_snapshot_count_;
  bool is_stopped_ = false;
  int remaining_fault_count_ = 0;
  int active_fault_count_ = 0;
  SimulatedLoop loop_;
};

}  // namespace sidewinder
