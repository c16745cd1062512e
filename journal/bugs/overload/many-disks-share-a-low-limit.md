# Disks that shared a very low limit were ejected when the overload started

**Found by** the overload simulator, with 24 disks that share 200 IOPS beside a peer with 400.

**Symptom.** Six of eight runs ejected 54 replicas in all: "a write waited 1699 ms outside any queue".

**Cause.** A disk learned that its queue moves only from its own completions. With 8 operations per second, it had none before the deadline, although the server saw the shared queue move.

**Fix.** The progress of the shared queue now ends a write's service time too, while that queue is ahead of the write. Two of the eight runs still eject, 9 replicas in all.

**Still open after that fix.** Each disk keeps its minimum window, so the shared queue is over 1 s long. A quiet volume waited over 2 s in five of the eight runs, once for 8 s. The remaining ejections are for 500 ms without progress, and for a write
that was queued before the overload was confirmed. One window for all disks that share a queue would shorten it, and was not built.

An independent model tester of the store also saw ejections with four disks behind 10 MiB/s on both servers, on very busy cores. After the fix, that case ejected in 0 of 6 runs with three clusters on two cores, and in 2 of 12 with six.
Those ejections were not traced. Random pauses of both servers eject in the simulator too, for no progress, in the seventh seed tried (`EqualSharedLimitsUnderLag`).

**The test passed by chance.** It began to fail with the commit that deleted the code for programs older than 2.0.1, which changes no rule of overload. It shortens the open reply, and probably only shifted the timing. An independent model tester then ran seeds 1 to 10 with both
write fractions: 11 of the 20 runs failed. A trace showed 1,667 operations at the device after 0.9 s, which is 8 s of work. The server completed one every 5 ms, but each disk took its own silence for base latency, and opened its window.

A disk now discounts a wait during which the other disks completed earlier work, and halves its minimum window while the shared queue moves. Independent disks whose latency rises look much the same, so the last two columns
count misses among burst cases with a ramp to 200-300 ms.

| Change | Runs that fail, of 20 | Of them with ejections | 4 disks, 36 cases | 12 disks, 36 cases |
| --- | --- | --- | --- | --- |
| None | 11 | 3 | 0 | 7 |
| Report the shared queue to the host, as congestion | Not counted | 5 | | |
| Discount the wait | 4 | 1 | | 11 of 12 |
| Also halve the window | 1 | 0 | 2 of 59 other cases | 9 of 59 other cases, against 2 |
| Both only above 900 ms of backlog, by a moving average of the intervals | 2 | 0 | 2 | 12 |
| **Both only above 900 ms of backlog, after 12 intervals in a row of 1 to 50 ms** | 3 | 1 | 0 | 8 |

The last row is the only one that leaves independent disks about as they were. It was measured in the simulator alone, and does not apply to a throttle that completes in batches, as Linux's does. Its three failures are two quiet waits of 2.1 and 2.6 s, and
seven ejections, so the bug stays open. Seed 1 waits 1.9 s, which is little margin.

**Test.** `OverloadTest.WaitInAQueueOfManyDisksIsQueueTime`, and `ManyDisksShareAVeryLowLimit` of tests/integration/overload/test_open_overload_bugs.py for the rest. `LatencyRisesOnTwelveDisks` there is one of the burst cases with 12 disks.
