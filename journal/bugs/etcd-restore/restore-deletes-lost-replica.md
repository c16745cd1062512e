# A restore deleted or overwrote a kept lost replica

**Found by** an independent model tester who followed earlier leads, after two simulator seeds.

**Symptom.** The only copy of an acknowledged write was removed 8 s after the restore. With two servers it was resynced instead.

**Cause.** Only etcd and the owner knew that the replica was lost.

**Fix.** Labels flag lost replicas, and state that others are kept outside the layout. The declaration writes them, and the leader repeats that whenever a record's label changes.

**Test.** `test_lost_replica_is_kept_through_a_restore` in tests/integration/etcd_restore/test_restore_replicas.py.
