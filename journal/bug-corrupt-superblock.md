# One flipped bit in the superblock made a disk unmountable

**Found by** the developers, and reproduced by an independent model tester of media faults.

**Symptom.** A degraded volume on the disk stalled.

**Cause.** The superblock had no copy.

**Fix.** Each mount keeps a copy at 32 KiB. It is used only if the superblock is unreadable or still mostly equal, since another format may have replaced the first block and spared the copy.

**A superblock that was overwritten whole** still kept the disk from mounting; the simulator's misdirected writes showed that. It is now repaired too if the sector holds other metadata of the store, or if everything before the copy is zero.
Any other content may be a foreign header, so the disk is mounted from the copy behind a layer that refuses all writes, probes included. Its replicas serve reads and are copied, as from any read-only disk.
Guessing from known signatures was rejected: a wrong guess overwrites another system's data.

**Still open.** If both in-sync disks of a volume are mounted that way, its reads wait until one superblock is restored, as a model tester of the fix found. A host serves without a stored record only from a sole in-sync replica. No change of that rule was tried. `test_volume_is_readable_if_both_superblocks_are_overwritten` is expected to fail.

**Test.** `MountTest.RepairsEitherSuperblockFromTheOther`, `MountTest.RepairsASuperblockThatIsZeroedOrReplacedByOtherMetadata`, and `test_flipped_bit_in_the_superblock` and `test_last_copy_behind_an_overwritten_superblock_is_copied_and_not_written` in tests/integration/cases/test_media_faults.py.
