# After an idle resync and a power loss, an attach distrusted the source

**Found by** an independent model tester of the store.

**Symptom.** A restarted host resynced a replica, and the guest wrote nothing. After a power loss of every node that replica's disk was frozen or failed reads, and the guest waited or got EIO beside the healthy source.

**Cause.** Copies carried the host's current write sequence, which its start had raised beyond any stored one. So the target seemed to have later writes than the source.

**Fix.** Until the host's first write, copies carry the highest sequence that the source or the target holds.

**Open.** By the code, a target still ranks higher if it held an unacknowledged write that the source never got, or if the source's journal has a hole, until the next write.

**Test.** `NewestWriteDamageTest.IdleResyncDoesNotMakeItsTargetLookNewer`.

## No test read

**Symptom.** After a power loss, a replica that failed reads displaced its readable peer, and the guest got EIO.

**Cause.** The test read used a write that the replica listed. After a checkpoint, or with only discards in its journal, it listed none.

**Fix.** The attach then reads the replica's first allocated sector. Cost: two more round trips in such an attach. If the peer may lack a write, the attach waits for the unreadable disk.

**Test.** `NewestWriteDamageTest.UnreadableReplicaWithoutListedWritesDoesNotDisplaceItsPeer` and `UnreadableReplicaThatListsOnlyADiscardDoesNotDisplaceItsPeer`.
