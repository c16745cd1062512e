# An unreadable probe block kept a disk from mounting

**Found by** an independent model tester of the core.

**Symptom.** The disk stayed failed, although the block holds no data.

**Cause.** A bad block is told from a dead device by probes, which always used that block.

**Fix.** After a probe fails, the next one takes another block, and the mount repeats its first read.

**Test.** `MountTest.NoSingleUnreadableHeaderBlockPreventsAMount`, and `test_unreadable_probe_block` in tests/integration/disks/test_media_faults.py.
