# A move off full disks did not end while the guest got ENOSPC

**Found by** an independent model tester of the core.

**Symptom.** The target stayed at 0 B remaining.

**Cause.** Each failed write left a block to copy or reconcile before the rejoin.

**Fix.** After such a failure, new writes are held for up to 900 ms if a resync has little left to copy.

**Test.** `test_move_ends_while_the_guest_runs_out_of_space` in `tests/integration/disks/test_mirror_space.py`.
