#pragma once

#include "mirror/snapshots/snapshot_transfer.h"

namespace sidewinder {

// Sends another copy's data for the damage that a server lists in a snapshot. The server writes only the
// sectors that it cannot read. Each list leads to one attempt, so damage in every copy is retried slowly.
class SnapshotRepairer {
 public:
  SnapshotRepairer(MirrorContext& context, SnapshotInventory& inventory)
      : context_(context), inventory_(inventory) {}

  void Advance();
  bool IsIdle() const { return !transfer_; }

 private:
  void StartRepair(const Replica& target);
  void WritePart(SnapshotId snapshot_id, SnapshotPart part, StatusCallback callback);

  MirrorContext& context_;
  SnapshotInventory& inventory_;
  StreamHandle target_;
  std::optional<SnapshotTransfer> transfer_;
  bool has_skipped_part_ = false;
  MonotonicTime next_start_time_;
};

}  // namespace sidewinder
