# A snapshot's only copy on a read-only disk was never copied

**Found by** an independent model tester of the operator's tools.

**Symptom.** Without a spare server, the snapshot stayed on the dying disk alone.

**Cause.** Only a retired replica was opened read-only. Any other stale one had no stream, which a backfill needs.

**Fix.** Every stale replica accepts a read-only open. The stream stays while the disk fails writes and has snapshots, and a resync opens another.

**Cost.** The host polls that disk every 50 ms meanwhile.

**Test.** `StaleReplicaOnAReadOnlyDiskSendsItsSnapshotAndRejoinsLater` in tests/unit/mirror.
