# A failed durable write could drop written-back data

**Found by** an independent model tester of the store, by reading the code. No injectable fault shows it, so only a unit test does.

**Symptom.** On a device without FUA, a durable write includes a flush. If that failed and the device dropped its cache, the next checkpoint retired records whose write-back was gone.

**Cause.** Only a failed `Flush` made the store repeat its volatile writes.

**Fix.** `CacheLossDetectingDisk` lies below the retries of bad blocks, so it sees every failed durable write. The next flush then reports a lost cache. The repeated writes are durable, since on a disk with steady errors
no repetition would otherwise get through without another loss.

**Cost.** After a write error, the unflushed write-back is written twice. That is normally a few MiB.

**Test.** `WriteErrorTest.FailedDurableWriteThatDropsTheCacheLosesNothing`.
