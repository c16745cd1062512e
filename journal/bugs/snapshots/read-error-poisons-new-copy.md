# A transient read error became permanent in a new copy

**Found by** an independent model tester of snapshots.

**Symptom.** Two read errors, a minute apart, left 3.5 MiB of a `ready` copy unreadable.

**Cause.** The timeout of 60 s ran from the first error even if that had ended, and nothing recorded the stored poison.

**Fix.** The timeout starts again once a backfill passes the error. Poison is reported, and is repaired when the error ends. A replica with a read error is kept.

**Cost.** A drain of a disk with a permanent read error in an only copy waits until the snapshot is deleted.

**Test.** `NewCopyGetsTheSectorsOnceTheErrorHasEnded` and `ReadErrorKeepsAReplacedReplica` in tests/unit.
