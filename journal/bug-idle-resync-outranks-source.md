# After an idle resync and a power loss, an attach distrusted the source

**Found by** an independent model tester of the store.

**Symptom.** A restarted host resynced a replica, and the guest wrote nothing. After a power loss of every node that replica's disk was frozen or failed reads, and the guest waited or got EIO beside the healthy source.

**Cause.** Copies carried the host's current write sequence, which its start had raised beyond any stored one. So the target seemed to have later writes than the source.

**Fix.** Until the host's first write, copies carry the highest sequence that the source or the target holds.

**Open.** By the code, a target still ranks higher if it held an unacknowledged write that the source never got, or if the source's journal has a hole, until the next write. And a replica that lists no write gets no test read before it displaces its peer.

**Test.** `NewestWriteDamageTest.IdleResyncDoesNotMakeItsTargetLookNewer`.
