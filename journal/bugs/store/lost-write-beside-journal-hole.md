# An attach dropped an acknowledged write that the peer had

**Found by** the simulator, which then excused it.

**Symptom.** One disk lost a write just before all nodes lost power, and the peer's journal lacked an earlier, unacknowledged one. The guest read old data.

**Cause.** The attach kept the replica whose journal was intact up to the highest sequence. Here neither was complete.

**Fix.** Servers list the writes that their mount replayed, and the attach copies the latest write of each sector to the replicas that it keeps. Keeping both and
steering the reconciliation was rejected, since one may be an old snapshot. See also [the interrupted merge](../mirror/interrupted-merge-loses-write.md).

**Cost.** An attach after a power loss first copies the writes that were in flight, one at a time.

**Test.** `NewestWriteDamageTest.AttachTakesTheWriteFromAPeerWithAJournalHole`. The simulator's excuse is removed.
