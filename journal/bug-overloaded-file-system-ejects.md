# Replicas on an overloaded file system were ejected for equally slow peers

**Found by** a run of the 400-volume freeze with 216 disk files on one ext4 device.

**Symptom.** 26 extra ejections, such as "a write waited 973 ms outside any queue".

**Trace.** 36 disk files on one ext4 loop device, with 72 volumes, had waits of 0.3, 1.4 and 24 s at 5,000, 14,000 and 18,000 IOPS. The blocked kernel workers waited for a request tag of the device and for ext4's journal, in queues that other processes share and no server can see. None of the three runs ejected. A simulated queue of that kind did, with the same evidence, so the cause below is that of the simulation.

**Cause.** A survivor counted as keeping up until it had answered a slow write, even while its oldest write was 1.7 s old. And beside an equally slow survivor, a write got no more time outside the queue than it had spent in it.

**Fix.** An unanswered write of over 1 s shows the survivor's queue too. The suspect then gets its whole deadline outside the queue.

**Still open.** A replica can be ejected while its peer's delay is still below 1 s, or when one write takes 1.5 s beyond the queue that its server sees. The waits remain, since the device cannot serve the load. The original run was not repeated.

**Test.** tests/unit/overload/foreign_queue_test.cc, whose disabled test shows the open part.
