# A disk that mounted late at another index lost its replicas

**Found by** an independent model tester of the operator's tools.

**Symptom.** After an entry of `disks` was removed, all replicas of a disk that mounted 2 s late were replaced.

**Cause.** An unmounted disk was identified by its index.

**Fix.** `FindLastMountedDisk` identifies it by its path first.

**Test.** `test_disk_that_mounts_late_at_another_index_keeps_its_replicas` in tests/integration/repairs/test_replica_deletion.py, which fails at da9f91e.
