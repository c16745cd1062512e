# The merge after a power loss repeated a discard that a resync had undone

**Found by** the simulator: seed 9017303 at ae7f66d, one of 22,000.

**Symptom.** After several power losses, a read returned zeroes instead of an acknowledged write.

**Cause.** An unacknowledged discard reached only one replica. The volume went on without it, and a resync overwrote it there. A resync's copy carries the sequence of a guest write, so
the merge after the next power loss skipped that copy as a write that the other replica already had. It then replayed the older discard, which it does without reading the source.
This was not tried on real processes.

**Fix.** Where a skipped write follows a discard in the same replica's list, the merge reads that replica's data instead of writing zeroes.

**Rejected.** Dropping that part of the discard: the skipped write may be a relocation, which keeps the zeroes.

**Test.** `NewestWriteDamageTest.MergeDoesNotRepeatADiscardThatAResyncHasUndone`. Its first version passed without the fix, since it lacked a guest write after the resync.

**Seeds after the fix.** `sidewinder-simulate --seed 9100001 --count 12000 --force cut_all_power,freeze_disks` at b4fdcdb had no wrong read. Seed 9107174 ejected a healthy replica at an attach,
and the attaches of 9111269 and 9111777 did not end. The first is in [attach-ejects-slow-open](../overload/attach-ejects-slow-open.md), the second is [an old mark after a reboot](old-mark-flags-last-copy.md),
and the third is [the wait for an unreadable write](write-merge-delays-attach.md).
