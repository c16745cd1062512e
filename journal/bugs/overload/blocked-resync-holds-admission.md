# Resyncs that waited for unverifiable sectors blocked the others of their disk

**Found by** an independent model tester of the data loss fixes.

**Symptom.** Two volumes with damaged sources kept three undamaged ones degraded. It was a regression of [an earlier fix](../mirror/resync-overwrites-intact-sector.md).

**Cause.** Such a resync kept its admission, and read its blocks again every 250 ms. A write that was never sent to a disconnected replica also counted as possibly stored.

**Fix.** A resync whose dirty blocks all wait for a guest or an operator releases its admission, and tries again after 10 s. Unsent writes count as missed.

**Test.** `test_resyncs_that_wait_for_unverifiable_sectors_admit_others` in `tests/integration/disks/test_resync_damage.py`.
