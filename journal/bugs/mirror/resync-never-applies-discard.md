# A resync filled its target before it reached the discards

**Found by** an independent model tester of request histories, and another of the store.

**Symptom.** The resync failed with ENOSPC at the same block for ever.

**Cause.** Blocks were copied in the order of their offsets.

**Fix.** Missed discards, and blocks that only the target has allocated, go first.

**Test.** The first two tests in `tests/integration/disks/test_mirror_space.py`.
