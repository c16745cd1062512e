# A drain deleted the second copy after a 1 s freeze

**Found by** an independent model tester of the operator's tools.

**Symptom.** With both servers of a volume draining, a replica that was ejected during the other one's move was deleted at once. The loss of one server then lost the volume.

**Cause.** A full layout gave up any stale replica that had a reason to be replaced, and giving up meant deleting.

**Fix.** A replica that can rejoin stays in the layout, and a drain waits for it. One that has to make room for a rebuild moves to `removed_stale_replicas`, and keeps its data until `IsReplicaExpendable` holds. That is the only path to the deletion of a living volume's replica.

**Rejected.** Checking at the tombstone instead would have hidden kept replicas from placement, drains, grants and salvage.

**Cost.** A kept replica holds its space for longer.

**Test.** `test_drain_keeps_a_briefly_ejected_replica` in tests/integration/repairs/test_replica_deletion.py, which fails at da9f91e.
