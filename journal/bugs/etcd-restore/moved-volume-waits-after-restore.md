# A moved volume waited for its deleted replica

**Found by** an independent model tester of restores.

**Symptom.** With every node up, reads hung after a restore during the new replica's resync.

**Cause.** The recovery inferred a finished move from membership records, which the resync had overwritten.

**Fix.** A label that is later than the snapshot decides which replicas have left.

**Test.** `test_moved_volume_does_not_wait_for_its_deleted_replica` in tests/integration/etcd_restore/test_restore_replicas.py.
