# Many unreadable checksum pages stopped a disk's writes and mounts

**Found by** an independent model tester of [the fix for read errors](read-error-overwrites-checksum-page.md).

**Symptom.** With 256 unreadable pages, writes to a last copy failed, and the disk did not mount until the errors ended.

**Cause.** The changes of such pages stayed in the log until it was full, and then no checkpoint finished.

**Fix.** Beyond an eighth of the log, a page moves to a spare block, and takes the checksums that it lacks from the original when that is readable again. A disk that has used up its spare blocks now mounts read-only; before, the read-only mount was refused because the probes succeeded. This also covers unwritable blocks. Cost: read errors that end still use up spare blocks.

**Still open.** Without a spare block, the disk fails writes. Both the old page and its changes must be kept, since the error may end, and any space for that is finite. Overwriting the page would destroy intact data, and recomputing it from the data would certify unverified data. Taking more spare blocks from the free extents would only move the limit: the remap table holds about 13,000 entries, and a disk over 8 GiB already has 8,304. The failing disk is reported, and its replicas are rebuilt from their peers or from the read-only mount.

**Test.** `DamageTest.MoreUnreadableChecksumPagesThanTheLogRetainsLoseNothing`, `DamageTest.DiskWithMoreBadBlocksThanSpareBlocksMountsReadOnly`, and in tests/integration/disks/test_media_faults.py `test_many_unreadable_checksum_pages_do_not_stop_the_writes_of_a_last_copy` and the two tests after it, of which the first is expected to fail.
