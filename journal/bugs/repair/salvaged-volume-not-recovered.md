# A salvaged volume was not recovered

**Found by** an independent model tester of restores.

**Symptom.** Its only replica became an orphan, with the advice to delete it.

**Cause.** A single unopened replica was taken for a failed creation.

**Fix.** [The label proves the creation](../etcd-restore/failed-creation-takes-name.md), so the number of replicas no longer matters.

**Test.** `test_salvaged_volume_with_one_unopened_replica_is_recovered` in tests/integration/etcd_restore/test_restore_names.py.
