# A copy of etcd from during a scrub attached a stale replica

**Found by** an independent model tester of the restore fixes.

**Symptom.** As in [the first such case](etcd-copy-attaches-stale-replica.md).

**Cause.** Attaches had begun to trust a volume that only repairs had held, but the new wait applied only to the clean flag.

**Fix.** Both use the same condition. The test then showed that the audit missed this restore, since a guest had taken the repair's generation. It now compares the grant's sequence too.

**Test.** `test_undeclared_copy_of_etcd_does_not_attach_a_stale_replica` in tests/integration/etcd_restore/test_restore_replicas.py.
