# A recovery erased a volume whose disk was briefly unmounted

**Found by** a simulator run with forced media faults.

**Symptom.** A volume that had been found from a label, and still waited, was logged as deleted and never found again.

**Cause.** Its record names no replica yet, so the test for replicas on unlisted disks passed trivially.

**Fix.** Such a record counts as deleted only once every disk is listed, or was given up for this volume.

**Test.** `RecoveredVolumeIsNotDeletedWhileADiskIsUnmounted` in tests/unit/policy/restore_test.cc.
