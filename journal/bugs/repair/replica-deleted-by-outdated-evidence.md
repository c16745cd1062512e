# A replaced replica was deleted on outdated evidence

**Found by** an independent model tester of the recorded history (the early removal), and the model developer of the deletion check, while reading the code (the late one).

**Symptom.** A rolled-back replica was removed 0.85 s before its replacement rejoined. And a replaced replica on a stopped server was deleted when that server returned, even if it was the only copy left by then.

**Cause.** The deletion trusted etcd's set, which gets a rejoin before its commit and says nothing about disks. Its tombstone was unconditional.

**Fix.** The leader probes the in-sync servers and asks the owner before it deletes. It writes a tombstone only while the replica's disk is up.

**Cost.** Three more calls for each deletion.

**Test.** `test_replaced_replica_survives_if_it_returns_as_the_last_copy` in tests/integration/repairs/test_replica_deletion.py, which fails at da9f91e. `RepairPlannerTest.KeepsStaleReplicaUntilReplacementIsInSync` covers the early removal.
