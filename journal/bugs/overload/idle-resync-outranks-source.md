# After an idle resync and a power loss, an attach distrusted the source

**Found by** an independent model tester of the store.

**Symptom.** A restarted host resynced a replica, and the guest wrote nothing. After a power loss of every node that replica's disk was frozen or failed reads, and the guest waited or got EIO beside the healthy source.

**Cause.** Copies carried the host's current write sequence, which its start had raised beyond any stored one. So the target seemed to have later writes than the source.

**Fix.** Until the host's first write, copies carry the highest sequence that the source or the target holds.

**Test.** `NewestWriteDamageTest.IdleResyncDoesNotMakeItsTargetLookNewer`.

## An unacknowledged write on the target

**Symptom.** Another independent model tester resynced a replica that held an unacknowledged write. After the power loss the healthy source was ejected, and with the target's disk frozen or unreadable the first read waited over 15 s.

**Cause.** The target keeps its `last_write_sequence`, and nothing raised the source's. A hole in the source's journal had the same effect, by the code.

**Fix.** The rejoin's record has `complete_write_sequence`, and later records repeat it. The marks of that record already prove that a member has those writes, so an attach ranks no member below that sequence, merges
no write up to it, and numbers its own writes above it. A host of an earlier release drops the field, which only brings the old behaviour back.

**Rejected.** Rewriting one sector to both replicas. Before the rejoin, it would wait for a frozen or read-only source. After it, a power loss in between would still show the bug.

**Test.** `NewestWriteDamageTest.UnacknowledgedWriteDoesNotMakeAResyncTargetLookNewer` and `ResyncSourceStaysInSyncThroughLaterAttaches`. The tester's script passes on the real programs.

## No test read

**Symptom.** After a power loss, a replica that failed reads displaced its readable peer, and the guest got EIO.

**Cause.** The test read used a write that the replica listed. After a checkpoint, or with only discards in its journal, it listed none.

**Fix.** The attach then reads the replica's first allocated sector. Cost: two more round trips in such an attach. If the peer may lack a write, the attach waits for the unreadable disk.

**Test.** `NewestWriteDamageTest.UnreadableReplicaWithoutListedWritesDoesNotDisplaceItsPeer` and `UnreadableReplicaThatListsOnlyADiscardDoesNotDisplaceItsPeer`.

## No test read without a restart

**Symptom.** The host and one server lost power, and the other server's disk failed reads. It displaced the restarted peer, and the guest got EIO. Found by reading the code, and then shown on the real programs.

**Cause.** Only a remounted replica got a test read.

**Fix.** The other kind is kept alone only once its server reports a completed device read. A read of its data would not do, since the server's cache can answer it.
Cost: one probe in such an attach, and writes wait too while that disk cannot read.

**Test.** `NewestWriteDamageTest.UnreadableReplicaThatWasNotRemountedDoesNotDisplaceItsPeer`, and `test_unreadable_replica_that_kept_running_does_not_displace_its_restarted_peer` in `tests/integration/mirroring/test_attach_after_power_loss.py`.
