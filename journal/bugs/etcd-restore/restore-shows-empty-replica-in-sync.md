# After a restore, an empty replica was shown as in sync

**Found by** an independent model tester of the operator's tools.

**Symptom.** A clone that no host had opened got a third replica while no host was up. After `controller declare-restore`, that empty replica was `in_sync`, and `volume wait` and `status --wait` returned. So was the second replica of a
salvaged volume, which had one real copy.

**Cause.** `AdoptMembership` lists every replica, and `AssessReplica` excludes only those that an owner's record omits. Such a volume has no owner's record, and `incomplete_replica_ids` is not consulted.

**Fix.** An incomplete replica is stale until an owner says otherwise.

**Cost.** None.

**Test.** `test_unfilled_replica_of_a_clone_stays_stale`.
