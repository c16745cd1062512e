# A salvage copied the older of two stale replicas

**Found by** an independent model tester of the operator's tools.

**Symptom.** The salvaged volume lacked a write that another available replica had. After a restore of etcd, another tester got a nearly empty replacement.

**Cause.** The source was the last reachable replica of the layout.

**Fix.** The servers are asked. Each replica stores the last record in which it was in sync, and the highest wins. The warning names the source, and servers that may hold a later copy.

**Test.** `test_salvage_copies_the_replica_that_was_last_in_sync` in tests/integration/repairs/test_salvage.py, which fails at da9f91e.
