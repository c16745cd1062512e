# After an idle resync and a power loss, an attach distrusted the source

**Found by** an independent model tester of the store.

**Symptom.** A restarted host resynced a replica, and the guest wrote nothing. After a power loss of every node that replica's disk was frozen or failed reads, and the guest waited or got EIO beside the healthy source.

**Cause.** Copies carried the host's current write sequence, which its start had raised beyond any stored one. So the target seemed to have later writes than the source.

**Fix.** Until the host's first write, copies carry the highest sequence that the source or the target holds.

**Open.** A target still ranks higher if it held an unacknowledged write that the source never got, or, by the code, if the source's journal has a hole, until the next write.
Another independent model tester showed the first case on the real programs: after the power loss the healthy source was ejected, and with the target's disk frozen or unreadable the first read waited over 15 s.
The target keeps its `last_write_sequence`, and nothing raises the source's at the rejoin. No fix was tried. The rejoin would have to store an equal sequence on the source
(`test_unacknowledged_write_does_not_make_a_resync_target_look_newer`, expected to fail).

**Test.** `NewestWriteDamageTest.IdleResyncDoesNotMakeItsTargetLookNewer`.

## No test read

**Symptom.** After a power loss, a replica that failed reads displaced its readable peer, and the guest got EIO.

**Cause.** The test read used a write that the replica listed. After a checkpoint, or with only discards in its journal, it listed none.

**Fix.** The attach then reads the replica's first allocated sector. Cost: two more round trips in such an attach. If the peer may lack a write, the attach waits for the unreadable disk.

**Test.** `NewestWriteDamageTest.UnreadableReplicaWithoutListedWritesDoesNotDisplaceItsPeer` and `UnreadableReplicaThatListsOnlyADiscardDoesNotDisplaceItsPeer`.
