# The upgrade took the checksum area from provisioned space

**Found by** an independent model tester of upgrades.

**Symptom.** With `overcommit_ratio = 1`, a volume got ENOSPC in its last 3 MiB.

**Cause.** The migration looked only at the free extents.

**Fix.** It does not take the area if the volumes fit only without it. Such a disk shows `DISK_UNPROTECTED` until a volume has moved.

**Test.** `StoreImageTest.MigrationTakesNoSpaceThatAReplicaNeeds`, and `test_upgrade_takes_no_provisioned_space` in tests/integration/disks/test_disk_space.py.
