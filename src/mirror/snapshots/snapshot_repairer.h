#pragma once

#include "mirror/snapshots/snapshot_transfer.h"

namespace sidewinder {

// Sends another copy's data for the damage in the inventory. The server writes only the sectors that it
// cannot read. Each report of damage leads to one attempt, and the next list or scrub repeats what remains.
class SnapshotRepairer {
 public:
  SnapshotRepairer(MirrorContext& context, SnapshotInventory& inventory)
      : context_(context), inventory_(inventory) {}

  void Advance();
  bool HasWork() const { return transfer_ || !inventory_.damage().empty(); }

 private:
  void StartRepair(SnapshotKey key, const RangeSet& ranges);
  void WritePart(SnapshotId snapshot_id, SnapshotPart part, StatusCallback callback);

  MirrorContext& context_;
  SnapshotInventory& inventory_;
  StreamHandle target_;
  std::optional<SnapshotTransfer> transfer_;
};

}  // namespace sidewinder
