# A restore stopped the guests of a node that was allowed after the snapshot

**Found by** an independent model tester who followed earlier leads.

**Symptom.** Writes waited until `host allow` was repeated, or failed.

**Cause.** Nodes applied any list of revocations whose version differed from theirs.

**Fix.** Controllers send only a later list.

**Test.** `test_host_that_was_allowed_after_the_snapshot_keeps_serving` in tests/integration/etcd_restore/test_restore_hosts.py.
