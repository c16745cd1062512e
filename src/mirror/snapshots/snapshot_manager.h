#pragma once

#include "mirror/snapshots/backfiller.h"
#include "mirror/snapshots/reverter.h"
#include "mirror/snapshots/snapshot_repairer.h"
#include "mirror/snapshots/snapshot_scrubber.h"

namespace sidewinder {

// Owns the components for the snapshots of one mirror. No other component depends on them.
class SnapshotManager {
 public:
  SnapshotManager(MirrorContext& context, WritePath& write_path)
      : context_(context), write_path_(write_path) {}

  SnapshotInventory& inventory() { return inventory_; }
  SnapshotCutter& cutter() { return cutter_; }
  const SnapshotCutter& cutter() const { return cutter_; }
  Reverter& reverter() { return reverter_; }

  // Requires a mirror that serves.
  void Advance();
  absl::Status CheckScrubPreconditions() const;
  // Returns a callback for the volume's scrub that scrubs the snapshots, and then runs `callback`.
  ResultCallback<ScrubResult> AppendScrub(ResultCallback<ScrubResult> callback);
  void FailRequests(const absl::Status& error);
  void AddToStatus(MirrorStatus& status) const;

 private:
  MirrorContext& context_;
  WritePath& write_path_;
  SnapshotInventory inventory_{context_};
  SnapshotCutter cutter_{context_, write_path_, inventory_};
  Backfiller backfiller_{context_, inventory_, cutter_};
  SnapshotRepairer repairer_{context_, inventory_};
  SnapshotScrubber scrubber_{context_, inventory_};
  Reverter reverter_{context_, write_path_, inventory_};
};

}  // namespace sidewinder
