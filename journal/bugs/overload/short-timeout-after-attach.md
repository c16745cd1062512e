# A healthy replica was ejected after 871 ms, for a request that was already late

**Found by** a simulator seed with migrations and slow disks.

**Symptom.** A request had waited over 2 s for a handover. Its write then ejected a healthy replica after 871 ms.

**Cause.** To save a request's 2 s, a replica gets 1 s less what the attach has spent on waiting for replicas. That applied even when the 2 s had already passed.

**Fix.** The timeout is shortened only if it then ends within the request's 2 s. The seed passes on da9f91e with this change alone.

**Test.** `DelayedAttachTest.RequestThatHasLostItsTwoSecondsLeavesAReplicaItsFullTimeout`.
