# An export that a restore of etcd brought back kept its space for ever

**Found by** the independent audit with `--snapshots`, seed 4103: disks still had layers after the last deletion.

**Symptom.** etcd was restored 0.4 s after `snapshot unexport`. A hidden, detached volume returned, which no snapshot listed and no health check named. It kept the data of its snapshot after that was deleted.

**Cause.** The volume was recovered from its labels, which lack the export's source. Only another `snapshot export` or `unexport` of the same snapshot and host would have removed it.

**Fix.** The leader deletes a verified, detached export volume without a source. It leaves an attached one, since a host that is down may still hold the source. It requires both hashes in the name, since a user's volume of 2.0.1 may have the prefix.

**Test.** `test_export_whose_source_a_restore_of_etcd_loses_is_deleted` in tests/integration/snapshots/test_snapshot_exports.py.
