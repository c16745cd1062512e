# A snapshot of a running disk can lack an overtaken write (open)

**Found by** the developers, who had listed it as undetectable. It is not: a larger mark would detect it.

**Symptom.** A snapshot of a running disk lacks a write, and has a record at least 256 later. The disk acknowledges that write, its server ends, and the snapshot is put back. It covers the write's mark.

**Cause.** A mark only counts the holes below its bitmap, so a snapshot with another hole there looks the same.

**Tried.**

| Option | Result |
| --- | --- |
| Admit no record 256 above an incomplete one | One write of 300 ms would stop the whole disk, and 300 ms of latency would allow 850 IOPS. Not built. |
| Acknowledge such a write only after a record that was submitted later is durable | Built, in `experiments/mark_barrier`. It passes the test below and all of `mirror_test`. |

On a simulated disk with a constant latency of 300 ms, the barrier changed the median write as follows.

| Writes per second | Without | With |
| --- | --- | --- |
| 500 | 300 ms | 300 ms |
| 2,000 | 300 ms | 600 ms |
| 5,000 | 300 ms | 600 ms |

The burst on such disks already waits for over 1 s, and 600 ms exceeds the stall timeout. So the barrier would put the promises of an ordinary burst at risk, against a fault that needs an operator to put an old disk back. The burst
on real processes was not run with it.

**Left to try.** Let the mount history carry all holes of a mount. Only a write that 256 completed ones have overtaken then needs the barrier. That changes the protocol.

**Test.** `test_snapshot_of_a_disk_that_lacks_an_overtaken_write_is_recognized`, expected to fail.

**The other bounded list is not a bug.** A checkpoint without room for the replayed writes flags its list, and the attach waits: `OverflowingCheckpointMergeTest.AttachWaitsIfTheListIsTruncated`. The guarantees still listed that case.
