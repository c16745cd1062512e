#include "policy/unknown_cuts.h"

#include "policy/snapshot_catalog.h"
#include "protocol/messages.h"
#include "protocol/snapshot_order.h"

namespace sidewinder {
namespace {

// A superseded owner may have lacked the latest writes.
CutVerdict ClassifyCutOfPendingSnapshot(const pb::VolumeRecord& volume, const pb::SnapshotRecord& snapshot,
                                        const pb::SnapshotDescription& cut) {
  if (cut.generation() < volume.generation() || cut.size_bytes() < snapshot.size_bytes() ||
      !ValidateVolumeSize(cut.size_bytes()).ok())
    return CutVerdict::kAbandoned;
  return cut.generation() == volume.generation() ? CutVerdict::kPending : CutVerdict::kUnexplained;
}

}  // namespace

CutVerdict ClassifyCut(const pb::VolumeRecord& volume, const pb::SnapshotDescription& cut) {
  const pb::SnapshotCatalog& catalog = volume.catalog();
  if (cut.snapshot_id() == 0) return CutVerdict::kUnexplained;
  if (std::ranges::count(catalog.snapshots(), cut.snapshot_id(), &pb::SnapshotRecord::snapshot_id) > 0 ||
      ContainsId(volume.layout().deleted_snapshot_ids(), cut.snapshot_id()))
    return CutVerdict::kKnown;
  // Either of two adopted cuts of one request may be the one that its caller got, so both stay.
  if (const pb::SnapshotRecord* snapshot = FindSnapshotByRequest(volume, cut.request_id());
      snapshot != nullptr && !snapshot->is_adopted()) {
    return IsSnapshotPending(*snapshot) ? ClassifyCutOfPendingSnapshot(volume, *snapshot, cut)
                                        : CutVerdict::kAbandoned;
  }
  if (cut.is_hidden() || ContainsId(catalog.closed_request_ids(), cut.request_id()) ||
      ContainsId(catalog.closed_snapshot_ids(), cut.snapshot_id()))
    return CutVerdict::kAbandoned;
  const CutVerdict verdict_after_restore =
      ValidateVolumeSize(cut.size_bytes()).ok() ? CutVerdict::kRestored : CutVerdict::kUnexplained;
  const uint64_t verification_id = volume.layout().verification_id();
  if (AwaitsSnapshotAdoption(volume) && (verification_id == 0 || cut.verification_id() != verification_id))
    return verdict_after_restore;
  // The record has had every order up to its last closed one, so a later order shows an undetected restore.
  const uint64_t closed_until = catalog.closed_until_unix_milliseconds();
  if (closed_until != 0 && cut.create_unix_microseconds() / 1000 <= closed_until)
    return CutVerdict::kAbandoned;
  const SnapshotId ordered_prefix = MakeSnapshotIdPrefix(volume.layout().volume_id(), cut.request_id());
  return GetSnapshotIdPrefix(cut.snapshot_id()) == ordered_prefix ? verdict_after_restore
                                                                  : CutVerdict::kUnexplained;
}

bool IsCopyUnused(const pb::VolumeRecord& volume, const pb::SnapshotCopy& copy) {
  return ContainsId(volume.layout().deleted_snapshot_ids(), copy.description().snapshot_id()) ||
         (IsCompleteCopy(copy) && ClassifyCut(volume, copy.description()) == CutVerdict::kAbandoned);
}

}  // namespace sidewinder
