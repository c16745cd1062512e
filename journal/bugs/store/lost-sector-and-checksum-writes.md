# Old data was read after a disk lost the writes of a sector and its checksum

**Found by** the simulator, and reproduced by an independent model tester of media faults.

**Symptom.** 200 of 200 reads returned old data beside an intact peer.

**Cause.** The log dropped a checksum as soon as its page write was acknowledged, so the old data matched the old page.

**Fix.** Each page is flushed and read back first, and a page that differs keeps its changes in the log. A later reversion needs [page versions](reverted-checksum-page.md). Cost: one more read for each page write, and shared flushes.

**Test.** `DamageTest.LostWritesOfASectorAndItsChecksumPageAreDamage`, and `test_lost_writes_of_a_sector_and_its_checksum` in tests/integration/disks/test_media_faults.py.
