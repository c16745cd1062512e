# One start without the right disk cost a snapshot its only copy

**Found by** an independent model tester who followed leads; the rolled-back variant was one of those leads.

**Symptom.** A server started once with a blank disk, or with an old copy of its disk. The volume dropped the replica, and `status` advised to delete it as an orphan when the disk had returned.

**Cause.** A missing replica was never needed for snapshots, and the listing of a rolled-back one removed it from the holders.

**Fix.** Both stay holders, and are kept until other copies are proven or the snapshot is deleted. An orphan with the only available copy, as 3.0.0 has left them, returns to its volume. A rolled-back copy is still never read. See [the decision](../../snapshot-copy-proof.md).

**Cost.** A drain of that server waits meanwhile.

**Test.** `LastCopyOnAnAbsentDiskIsKeptAndReturnsToTheLayout`, `RolledBackReplicaWithTheLastCopyIsKept` and `OrphanWithTheOnlyCopyReturnsToItsVolume` in tests/unit/policy.
