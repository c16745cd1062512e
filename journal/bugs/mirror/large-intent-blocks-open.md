# Opening degraded volumes with a large intent blocked the disk's thread

**Found by** an independent model tester of the core.

**Symptom.** Degraded volumes got 900,000 scattered requests each, and their host daemon restarted. With six volumes, guests waited up to 23 s and a neighbour's healthy replica was ejected. Twenty never served again.

**Cause.** Each open listed the exact intent, up to a million ranges, and merged two such lists through a tree: 0.35 s per volume. The host took the delay for silence and reconnected, which repeated the work.

**Fix.** Two lists are merged in one pass. Once a disk has listed 4 million ranges in 10 s, each further list has at most 65,536 (`IntentListBudget`). `IntentMap` widens its units by the smallest power of two that fits.

**Failed attempt.** The first fix limited every list. Another independent model tester then made 70,000 writes to one degraded volume, and a damaged sector beside one of them could no longer be repaired from the stale replica.

**Cost.** That can still happen to a volume whose list was widened, until it is attached again on its own. Its resync also compares more data, by calculation up to about eight times as much.
A replica with unscrubbed data of disk format 1 always gets its exact list, since a widened range could spread damage.

**Test.** `StreamTest.OpenWidensTheIntentOnlyAfterManyLongLists` and `IntentMapTest.ListIsWidenedOnlyAsFarAsItsLengthRequires`.
