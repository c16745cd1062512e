# Opening degraded volumes with a large intent blocked the disk's thread

**Found by** an independent model tester of the core.

**Symptom.** Degraded volumes got 900,000 scattered requests each, and their host daemon restarted. With six volumes, guests waited up to 23 s and a neighbour's healthy replica was ejected. Twenty never served again.

**Cause.** Each open listed the exact intent, up to a million ranges, and merged two such lists through a tree: 0.35 s per volume. The host took the delay for silence and reconnected, which repeated the work.

**Fix.** A list has at most 65,536 ranges, and two are merged in one pass. `IntentMap` widens its units by the smallest power of two that fits; before, it went straight to 64 units.

**Cost.** Beyond that count, a restarted host compares more data, by calculation up to about eight times as much, and can prove fewer sectors of a stale replica current.
A replica with unscrubbed data of disk format 1 keeps its exact list, since a widened range could spread damage.

**Test.** `StreamTest.OpenWidensAnIntentOfTooManyRanges` and `IntentMapTest.ListIsWidenedOnlyAsFarAsItsLengthRequires`.
