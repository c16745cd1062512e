# A restart abandoned the trimming of freed extents

**Found by** an independent model tester of the store.

**Symptom.** The file of an empty disk kept 254 MiB.

**Cause.** The untrimmed extents were known only in memory.

**Fix.** The checkpoint stores their bounds, and a mount trims the free extents between them. Trimming all free space at each mount was rejected: a device without discard would write zeroes for days.

**Test.** `MountTest.ResumesTrimming`, and `test_trimming_continues_after_a_restart` in tests/integration/disks/test_disk_space.py.
