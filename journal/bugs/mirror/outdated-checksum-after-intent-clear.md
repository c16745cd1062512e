# An outdated checksum proved the stale sector of a retiring replica

**Found by** the developers, as a remainder of [damage-beside-restarted-peer.md](damage-beside-restarted-peer.md).

**Symptom.** A checksum page of format 2 had reverted, and the peer was stale since before the upgrade. The peer was replaced, its successor failed, and the peer was resynced. It kept its old sector, which then replaced the acknowledged write.

**Cause.** A source lists lost checksums once its intent has been cleared. The clear does not wait for a stale replica that is surplus, so that replica may have missed writes of the old format.

A stale third replica does not show it, although that was the first guess: it prevents the clear.

**Fix.** The host does not compare the sectors of a target that the last clear omitted, unless that target is new. The sector stays untouched and unreadable, and the target does not rejoin until a guest overwrites it.

**Rejected.** A flag in the target that a clear sets. No replica of release 3.0.0 has it, so every replica that is stale during the upgrade would lose the repair.

**Cost.** Such a replica cannot repair a sector that is damaged on all others, even if it has the current data.

**Test.** `test_outdated_checksum_does_not_prove_a_sector_of_a_retiring_replica`.
