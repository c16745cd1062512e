# A backfill inherited an unreadable sector, and the intact copy was deleted

**Found by** an independent model tester of snapshots.

**Symptom.** A rebuilt copy lacked a sector that an absent replica had. It counted as complete, so that replica was deleted.

**Cause.** The backfill copies only the changes against its base, which had the poison of the head's resync. No server reported poison.

**Fix.** The new copy reports the sector, so the old replica stays and repairs it. See [the decision](../../known-damage.md).

**Cost.** The move waits for that replica.

**Test.** `CopyReportsTheSectorThatItInheritsAsUnreadable` and `DamagedCopyCountsOnlyIfEveryCopyHasTheSameDamage` in tests/unit.
