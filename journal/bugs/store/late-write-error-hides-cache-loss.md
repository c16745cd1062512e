# A late write error hides the loss of the device's cache

**Found by** an independent model tester of the fix in [failed-durable-write-drops-cache.md](failed-durable-write-drops-cache.md). **Open.**

**Symptom.** A loop device dropped its cache during the write of the stored mark, and reported that write's error 16 or 17 s later. `status` was `ok`, and `ok-to-stop` accepted the peer. Without the peer, 4 to 10 acknowledged
blocks read as `EIO`, in 3 of 4 runs. Nothing was lost with an immediate error. On a device without FUA, the first flush followed the failing write only after 5 s, so a shorter delay is harmless there.

**Cause.** `CacheLossDetectingDisk` learns of the loss from the write's completion. A flush that succeeds before that lets the store drop its blocks and retire the journal.

**Attempts.** Both were undone.

| Option | Result |
| --- | --- |
| A flush waits for the durable writes that started before it | It fixes the bug, but `WrittenBlocksLeaveMemoryWithoutACheckpoint` then holds 64 MiB, against a limit of 10. |
| The same, and the cache counts as lost after 1 s without a result (`experiments/flush_after_durable_writes`) | That test still fails, and `HoldLeavesTimeForTheTail` waits 2.013 s. |
| A late error marks the ranges that were flushed since the write began as suspect | Not tried. |

**Test.** `test_late_error_of_a_durable_write_loses_nothing`, expected to fail.
