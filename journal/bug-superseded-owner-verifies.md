# A superseded owner verified its stale replica

**Found by** an independent model tester of the restore fixes.

**Symptom.** A host and a server that had been cut off returned during a restore, while the current replica's server was down. The volume served old data.

**Cause.** A serving owner counted as proof, because a successor must fence its replicas. That is not so after a repair attachment or a declaration of loss.

**Fix.** A repair attachment proves nothing, and neither does an owner once any host reports a later detach. If that host has restarted too, the case with a declaration of loss remains.

**Test.** `test_superseded_owner_does_not_prove_its_stale_replica` in tests/integration/cases/test_restore_replicas.py.
