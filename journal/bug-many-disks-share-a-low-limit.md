# Disks that shared a very low limit were ejected when the overload started

**Found by** the overload simulator, with 24 disks that share 200 IOPS beside a peer with 400.

**Symptom.** Six of eight runs ejected 54 replicas in all: "a write waited 1699 ms outside any queue".

**Cause.** A disk learned that its queue moves only from its own completions. With 8 operations per second, it had none before the deadline, although the server saw the shared queue move.

**Fix.** The progress of the shared queue now ends a write's service time too, while that queue is ahead of the write. Two of the eight runs still eject, 9 replicas in all.

**Still open.** Each disk keeps its minimum window, so the shared queue is over 1 s long. A quiet volume waited over 2 s in five of the eight runs, once for 8 s. The remaining ejections are for 500 ms without progress, and for a write
that was queued before the overload was confirmed. One window for all disks that share a queue would shorten it, and was not built.

An independent model tester of the store also saw ejections with four disks behind 10 MiB/s on both servers, on very busy cores. After the fix, that case ejected in 0 of 6 runs with three clusters on two cores, and in 2 of 12 with six.
Those ejections were not traced. Random pauses of both servers eject in the simulator too, for no progress, in the seventh seed tried (`EqualSharedLimitsUnderLag`).

**Test.** `OverloadTest.WaitInAQueueOfManyDisksIsQueueTime`, and `ManyDisksShareAVeryLowLimit` of tests/integration/cases/test_open_overload_bugs.py for the rest.
