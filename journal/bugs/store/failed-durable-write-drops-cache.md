# A failed flush inside a durable write lost acknowledged writes

**Found by** an independent model tester, on a loop device whose medium has a volatile write cache.

**Symptom.** One flush failed and the device dropped its cache. Nothing was ejected, `status` was `ok`, and `ok-to-stop` accepted the peer. Without the peer, 3 to 40 acknowledged blocks read as `EIO`, in 4 of 4 runs. Nothing was lost if the cache stayed, or if the failed flush was a checkpoint's own.

**Cause.** On a device without FUA, the kernel runs a durable write as a write and a flush. The store repeated write-back only after an error of `RetryingDisk::Flush`. After a failed durable write it repeated only that write, so the next flush succeeded and the checkpoint retired the journal.

**Fix.** `CacheLossDetectingDisk` makes the next flush report the loss, so write-back is repeated.

**Test.** `test_failed_flush_of_a_durable_write_loses_no_write`.
