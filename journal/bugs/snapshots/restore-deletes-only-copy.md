# After a restore of etcd, a rebuild deleted a snapshot's only copy

**Found by** an independent model tester of restores.

**Symptom.** A snapshot was taken after the backup, and its only server was down during the restore. The leader deleted that replica within a second of its return.

**Cause.** The catalog lacked the snapshot, and a replica outside the layout counted as known without a listing.

**Fix.** A replica that has not been listed since the restore is kept, and is listed also outside the layout. See [the decision](../../snapshot-copy-proof.md).

**Cost.** `declare-lost` names the volumes of such a server.

**Test.** `OnlyCopyThatARestoreDoesNotListIsFoundWhenItsServerReturns` and `UnlistedReplicaIsKeptUntilItsSnapshotsAreAdopted` in tests/unit/policy.
