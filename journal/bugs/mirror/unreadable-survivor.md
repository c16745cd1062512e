# A freeze ejected the only readable replica

**Found by** an independent model tester.

**Symptom.** One disk failed every read. Its peer froze for 2 s and was ejected, and the volume stayed unreadable, since the resync needed reads.

**Cause.** A survivor only had to store the write and the record.

**Fix.** A server whose reads have failed persistently refuses a record that makes it the only member. The host's own read errors are weaker evidence: it steers reads away after the first, and one bad sector looks the same.

**Test.** `FailedLastCopyTest.FrozenReplicaIsNotEjectedForOneThatFailsEveryRead`.

**Cost.** If the peer never returns, writes wait instead of reaching a disk that cannot read them.
