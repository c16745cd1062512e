# One flipped bit in the superblock made a disk unmountable

**Found by** the developers, and reproduced by an independent model tester of media faults.

**Symptom.** A degraded volume on the disk stalled.

**Cause.** The superblock had no copy.

**Fix.** Each mount keeps a copy at 32 KiB. It is used only if the superblock is unreadable or still mostly equal, since another format may have replaced the first block and spared the copy.

**Test.** `MountTest.RepairsEitherSuperblockFromTheOther`, and `test_flipped_bit_in_the_superblock` in tests/integration/cases/test_media_faults.py.
