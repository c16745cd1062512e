# A disk with foreign data was formatted if its first MiB was zero

**Found by** the developers, and reproduced by an independent model tester of media faults.

**Symptom.** Foreign data was overwritten.

**Cause.** Only the header area was checked.

**Fix.** The server reads the whole disk, skipping the holes of a file. A first version read only both ends and 1,024 samples, and formatted a device with data between them. The check can take hours, so after 5 s the disk is reported as failed, with that reason: a disk that is still mounting would hold up rebuilds and the audit after a restart. A tester of the fix found that `status` then advised replacing the disk, so it has its own check, `DISK_BEING_CHECKED`. A store whose first MiB was zeroed is still formatted, since that was the documented way to reuse one. Cost: that wait, and other used disks must be zeroed in full.

**Test.** The last test of tests/integration/disks/test_media_faults.py.
