# A latency that rose gradually, or after an overload, was taken for a queue

**Found by** a model developer, with the burst grid and 48 new cases in which the latency rises to 300 ms within 0.3 to 3 s.

**Symptom.** 8 of the new cases and 4 of the 232 others waited up to 3.9 s, or ejected up to 16 healthy replicas. With 24 disks behind one limit, a quiet volume waited up to 30 s.

**Cause.** A rising latency looks like a queue, so the window shrank. Only a drain tested that belief, often seconds later, and the window then grew from its minimum. Meanwhile the disk reported the window's rate as its capacity. Behind a shared limit, progress probes took over half of the capacity, and each disk took the others' queue for its base latency.

**Fix.** The window remembers the late operation with the most work ahead of it. A queue's latency is proportional to that work. So if half of the work gives 1.75 times the predicted latency, there was no queue, and the window reopens for the remembered rate. That rate is also the least capacity that the disk reports. While other disks compete, the work of all disks must pass the same test. A shared queue is recognized across disks, and no probe is sent while it moves ahead of the waiting operations.

**Failed attempts.**

- A test of each disk's own work alone let disks behind one limit raise each other's base latency, with up to 31 ejections. A test of the total alone starved a disk whose neighbours had already recovered, and so did an exception for disks with a small share.
- The first version passed the simulator, but raised a quiet volume's p99 from 0.2-0.5 s to 0.8-1.2 s on loop devices that Linux throttled: any operation can wait 100 ms for the next period. Requiring two such operations in a row did not help. Outside a drain, the unexplained time must now exceed 125 ms, and the p99 is 0.28-0.34 s, against 0.33-0.42 s before.

**Still open.** 24 disks that share 400 IOPS give a quiet volume a p99 of 0.7 s, and up to 2 s if guests also read. With 200 IOPS, the first probes alone queue seconds of work, which has ejected replicas. Fewer early probes would make a long tail look like a stall.

**Test.** `BurstTest.GraduallyRisingLatencyIsNotTakenForAQueue`, `BurstTest.LongLatencyDirectlyAfterAnOverload`, and `OverloadTest.ManyDisksThatShareALimitStayAndServeInTime`. tests/integration/overload/test_open_overload_bugs.py shows the missed p99.
