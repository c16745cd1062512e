# A checkpoint dropped a partial write to unreadable data of format 1

**Found by** an independent model tester of the store. Release 3.0.0 introduced it.

**Symptom.** A guest wrote one sector of a block without checksums while that block was unreadable. After the next checkpoint and a restart, the sector had its old content.

**Cause.** The checkpoint encoded its retained sectors at once unless a block was split, and blocks without checksums are never split. The block was retained afterwards, which took it out of the drain.

**Fix.** A checkpoint also waits for the completion of such blocks before it encodes the retained sectors.

**Cost.** That checkpoint writes its log after the completions, and not in parallel with them.

**Test.** `StoreImageTest.CheckpointRetainsAPartialWriteToAnUnreadableBlockOfFormat1`, for the checkpoints of a running store and of a mount.
