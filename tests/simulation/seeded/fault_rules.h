#pragma once

#include "tests/simulation/world/world.h"

// The bounds of the fault generator. Each excludes only faults that destroy all evidence of the latest data,
// after which no protocol can answer correctly.
namespace sidewinder {

// Rule 1. A rolled-back disk is exposed only by the marks of its last acknowledgements. So a disk is rolled
// back only while each volume's marks are in its owner's state file or, after a clean detach, in etcd.
bool AreLatestMarksKnown(World& world);
// Those holders are not destroyed or displaced while a damaged replica is still in an in-sync set.
bool AreMarksNeeded(World& world);
// But the hosts are not needed if etcd has, for each replica on the disk, the mark of a later mount than that
// of the copy. `copy_report` is the server's report from when the copy was taken.
bool DoesEtcdExposeCopy(World& world, const std::string& server, uint32_t disk_index,
                        const pb::ServerReport& copy_report);

// Only the nodes expose an old copy of etcd's data directory, so the controllers need their startup delay.
bool CanRollBackEtcd(World& world);

// Rule 3. With the state file as the witness, declaring a server lost asserts that the other replicas are in
// sync. So the operator does it only if that is true. With etcd as the witness that applies only after a
// restore of etcd.
bool CanDeclareLost(World& world, const std::string& server);

// Rule 4. Damage to the records after a disk's stored mark looks like writes that the crash has interrupted.
// Only the marks, or an intact in-sync peer, expose it. A run ends when a mount meets such damage without
// either.
bool CanExposeLostRecords(World& world);

// A disk of this size fills up and wraps its journal within a run. Its journal is too small to absorb a
// burst, so it does not count as healthy during one.
inline constexpr uint64_t kSmallDiskSize = 64 * kMiB;

// Not a bound: a volume whose last in-sync copy is destroyed must still give no wrong answer, but it cannot
// heal. This happens in few runs, since it ends their other checks.
bool CanDamageDisks(World& world, const std::string& server);
bool HasIntactCopy(World& world, VolumeId volume_id);

}  // namespace sidewinder
