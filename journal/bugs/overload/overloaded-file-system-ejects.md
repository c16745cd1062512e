# Replicas on an overloaded file system were ejected for equally slow peers

**Found by** a run of the 400-volume freeze with 216 disk files on one ext4 device.

**Symptom.** 26 extra ejections, such as "a write waited 973 ms outside any queue".

**Trace.** 36 disk files on one ext4 loop device, with 72 volumes, had waits of 0.3, 1.4 and 24 s at 5,000, 14,000 and 18,000 IOPS. The blocked kernel workers waited for a request tag of the device and for ext4's journal, in queues that other processes share and no server can see. None of the three runs ejected. A simulated queue of that kind did, with the same evidence, so the cause below is that of the simulation.

**Cause.** A survivor counted as keeping up until it had answered a slow write, even while its oldest write was 1.7 s old. And beside an equally slow survivor, a write got no more time outside the queue than it had spent in it.

**Fix.** An unanswered write of over 1 s shows the survivor's queue too. The suspect then gets its whole deadline outside the queue.

**Second fix.** Replicas were still ejected at delays of about 1 s. Traces showed the suspect's own window holding writes for two more round trips, beside a survivor with 0.7 to 2.8 s. A survivor now shows a queue with an unanswered write of 600 ms. While its writes take over 1 s, the suspect gets three times that latency, under the capacity rule too. With [the window's test by the rate](gradual-latency-collapse.md), none of 216 runs ejected. Without the 600 ms, 22 did.

**Cost.** Beside a survivor that takes 600 ms to 1 s, a quiet volume's write also waits for the suspect's moving queue.

**Still open.** The waits remain, since the device cannot serve the load. The original run was not repeated. The project's own freeze still ejected good replicas, [for another cause](busy-file-system-stalls-a-disk.md).

**Test.** tests/unit/overload/foreign_queue_test.cc, and `EjectionRulesTest.SuspectMustBeClearlySlowerThanASlowSurvivor`.

**Regression**, found by an independent model tester. A volume's own backlog of 3 s also made the survivor slow, so a hung write waited 10 s instead of 4.7 s. The three latencies no longer apply to a volume with a backlog (`OverloadTest.HungWriteBehindABacklogEjects`).

**Hung write beside a slow survivor**, found by a review of the documents. A quiet volume's hung write still waited three times the survivor's latency, or for as long as that stayed over 1 s. Load reports now state the device's latency. A fast device that holds a write is ejected as soon as the survivor has stored the write and the record (`ForeignQueueTest.HungWriteWaitsOnlyForTheSurvivor`). If both devices are slow, the same figure also protects a volume with a backlog, which was still ejected in 2 of 144 runs. Two devices whose latencies are over 300 ms and within a factor of two are no longer compared by capacity either. None of 240 runs then ejected (`ForeignQueueTest.SimilarLongLatenciesAreNotComparedByCapacity`).

**Still open.** Beside a survivor of 1.1 s, which is not healthy, the write and the record take 2.2 s (`ForeignQueueTest.DISABLED_HungWriteBesideASurvivorOfOverOneSecond`). The record would have to start before the survivor has stored the write, and so without evidence that it works. That was not tried.

**A regression of the rule for two slow devices.** An independent model reviewer measured 2.9 s instead of 1.9 s for a hung write when both devices took a healthy 930 ms,
since the rule began at 900 ms. It now begins at 1 s. `ForeignQueueTest.HungWriteWaitsOnlyForTheSurvivor` has that case, and waited 2.8 s without the change.
