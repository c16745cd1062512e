# One flipped bit in the superblock made a disk unmountable

**Found by** the developers, and reproduced by an independent model tester of media faults.

**Symptom.** A degraded volume on the disk stalled.

**Cause.** The superblock had no copy.

**Fix.** Each mount keeps a copy at 32 KiB. It is used only if the superblock is unreadable or still mostly equal, since another format may have replaced the first block and spared the copy.

**A superblock that was overwritten whole** still kept the disk from mounting; the simulator's misdirected writes showed that. It is now repaired too if the sector holds other metadata of the store, or if everything before the copy is zero.
Any other content may be a foreign header, so the disk is mounted from the copy behind a layer that refuses all writes, probes included. Its replicas serve reads and are copied, as from any read-only disk.
Guessing from known signatures was rejected: a wrong guess overwrites another system's data.

**Both in-sync disks mounted that way** served no read, as a model tester of the fix found. A host opened a read-only replica, and committed an attach without a stored record, only if it was the sole in-sync replica.
It now opens one whenever no in-sync peer accepts writes, and commits such an attach if every member fails the record. Writes start once all members have stored it; one that does not follow the first is ejected.
`ReadOnlyPairTest` and `test_volume_is_readable_if_both_superblocks_are_overwritten` fail without that. `MembershipModelTest.DISABLED_ReadOnlyPairIsSafe` explores 29 million states in two minutes, and finds no violation.

**Test.** `MountTest.RepairsEitherSuperblockFromTheOther`, `MountTest.RepairsASuperblockThatIsZeroedOrReplacedByOtherMetadata`, and `test_flipped_bit_in_the_superblock` and `test_last_copy_behind_an_overwritten_superblock_is_copied_and_not_written` in tests/integration/disks/test_media_faults.py.
