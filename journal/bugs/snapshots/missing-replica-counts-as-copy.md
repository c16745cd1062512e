# A missing replica counted as a snapshot's copy

**Found by** an independent model tester of the operator's tools.

**Symptom.** The snapshot was `ready` on a server that lacked it, so `ok-to-stop` and `declare-lost` gave up its only holder.

**Cause.** The missing flag ended when the replica left the layout, and nothing listed it there.

**Fix.** A replica outside the layout counts only while its server's digest confirms its copies. See [the decision](../../snapshot-copy-proof.md).

**Cost.** None.

**Test.** `ReplicaOutsideTheLayoutCountsOnlyWhileItsServerReportsTheCopy` in tests/unit/policy.
