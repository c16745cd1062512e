# A restore turned a lost replica into an orphan

**Found by** an independent model tester of the operator's tools.

**Symptom.** A replica that was declared lost returned after a restore of etcd. It was reported as orphaned, and `volume salvage --from-lost-replica` could not reach the writes that only it had.

**Cause.** The labels say only that some lost replica is kept outside the layout. The recovery applied that to the replicas that it found, and forgot it for one whose server was down. That replica's own label was older than the snapshot, so the later search ignored it. The same happened to a replica that was kept for unreadable sectors. A second recovery took the orphan for a stale replica, and deleted it.

**Fix.** The recovery also flags each replica of the snapshot's layout that it has not found and that the labels omit. A search keeps each former member whose label precedes the restore. Both keep a replica as lost if its own record names no replica that is still in use.

**Test.** `test_lost_replica_is_kept_through_a_restore[3-True]` in tests/integration/etcd_restore/test_restore_replicas.py; `ReplacedReplicaIsKeptWhateverTheAgeOfItsLabel` and `ReplacedSurvivorIsKeptAsLostAlthoughNoLabelSaysSo` in tests/unit/policy/restore_test.cc.

**Second attempt.** Another model tester used a snapshot that lacked the volume, so no layout named the replica, and it was deleted as stale. The record and its labels now keep the fact that some lost replica exists,
and every late former member of such a volume is kept (`LateLostReplicaThatTheSnapshotLacksIsKept`).

**Third attempt.** An independent model tester of the latest fixes restored etcd once more while the volume was attached, and the replica was deleted. The recovery read that fact only from a label later than the layout,
and had just adopted the owner's layout, which is as late and lacks the replica's id. It now compares the label with the restored record. The same rule also covers a replica that the verification itself finds
(`test_unnamed_lost_replica_is_kept_through_a_second_restore`). The cost is that such a volume keeps its other former members as lost too, until it is deleted.
