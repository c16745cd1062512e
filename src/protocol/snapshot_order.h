#pragma once

#include "absl/status/statusor.h"
#include "base/types.h"
#include "proto/snapshot.pb.h"

// A controller orders each snapshot, and servers create a copy only with its signed pb::SnapshotOrder. The
// order fixes the upper half of the id, its *prefix*. The owner draws the lower half for each cut, since two
// cuts of one request have different contents. See journal/snapshot-orders.md.
namespace sidewinder {

inline constexpr SnapshotId kSnapshotIdPrefixMask = 0xffff'ffff'0000'0000;
inline constexpr SnapshotId kBackfillBaseIdPrefix = 0x0000'0001'0000'0000;

inline SnapshotId GetSnapshotIdPrefix(SnapshotId snapshot_id) { return snapshot_id & kSnapshotIdPrefixMask; }
// The result is neither 0 nor kBackfillBaseIdPrefix.
SnapshotId MakeSnapshotIdPrefix(VolumeId volume_id, uint64_t request_id);

// Identifies a snapshot's contents across volumes. It is a cryptographic hash, so no choice of a
// `snapshot_id` gives that of another volume's snapshot. Never 0.
SnapshotId GetContentId(VolumeId volume_id, SnapshotId snapshot_id);

enum class CopyCreation { kSeal, kFill };

// Returns what a server stores when a host requests a copy with `requested`: the order's description, with
// the id and the position of the cut. PermissionDenied if `order` does not permit that copy.
absl::StatusOr<pb::SnapshotDescription> ApplySnapshotOrder(const pb::SnapshotOrder& order,
                                                           const pb::SnapshotDescription& requested,
                                                           CopyCreation creation);

}  // namespace sidewinder
