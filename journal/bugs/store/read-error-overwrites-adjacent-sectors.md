# A sector write during a read error destroyed the rest of its block

**Found by** an independent model tester of media faults.

**Symptom.** A 512-byte write to a block that failed reads for 7 s left the other 7 sectors unreadable, and nothing reported it.

**Cause.** Write-back completed the block with the poison that stood for the read error. The unit test for this had been removed when checksums were added.

**Fix.** The block is not written. Checkpoints store its written sectors until it can be read or has been repaired. Writing only the sector was rejected: a device with 4 KiB physical sectors needs the same read. Cost: a quarter of each checkpoint slot is no longer available to write intent. The first version stopped all checkpoints and mounts beyond 1,024 such blocks, and a tester of the fix made a whole disk fail that way. Further blocks now move to spare blocks, and reads take the missing sectors from the original. The same tester showed that the retries loaded a slow disk, so a known bad block is no longer diagnosed again.

**Test.** `DamageTest.UnreadableBlockUnderSectorWritesKeepsItsOtherSectors`, and the sector write tests of tests/integration/disks/test_media_faults.py.
