# A scrub passed although a stored checksum was damaged

**Found by** the developers, and reproduced by an independent model tester of media faults.

**Symptom.** After a successful scrub, a restart and the loss of the peer, a sector was unreadable.

**Cause.** The scrub verified the data against the cached page, and never read the stored one.

**Fix.** Hash requests reload the page, and log every checksum in which it differs from the cache. Cost: one more 4 KiB read for each hash request.

**Test.** `DamageTest.ScrubRepairsTheStoredCopyOfCachedChecksums`, and the scrub test of tests/integration/disks/test_media_faults.py.
