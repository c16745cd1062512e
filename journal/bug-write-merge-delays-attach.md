# After a power loss, the merge of journaled writes delays the attach

**Found by** an independent model tester of that merge.

**Symptom.** If the host and both servers lose power, the attach waits indefinitely for a frozen, unreadable or read-only disk. After a resync of 2,000 blocks it waited 22.6 s on healthy 5 ms disks. da9f91e answers in at most 3 s.

**Cause.** `RecentWriteMerger` has no deadline, and copies one range at a time. A resync's copies carry the latest write's sequence, so it takes them for writes that their source lacks.

**Fix.** None yet. The merge stays, since without it an acknowledged write is lost if each journal lacks another one. Skipping a write whose sequence the target also lists was rejected on paper: it cannot tell which of the two is the copy. Left to try: mark copies in the journal, copy concurrently, and drop a target that fails.

**Test.** tests/integration/cases/test_attach_after_power_loss.py, as expected failures.
