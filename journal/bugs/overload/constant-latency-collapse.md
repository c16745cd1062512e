# A step to a long constant latency was taken for a queue for good

**Found by** the burst benchmark, and reduced to a script by an independent model tester of waits.

**Symptom.** After a few pauses of 70 ms, a disk at a constant 300 ms collapsed 7 s later, with waits of up to 45 s and up to 16 ejections. In the simulator, a step directly after 300 ms of tenfold overload failed 19 of 58 cases even with [the new estimate](random-latency-collapse.md).

**Cause.** Reads and journal writes learned the new latency, but write-back kept a base of 0, counted as queued, and so renewed the congestion in which no base may rise. The drain that should test this belief needed three queued operations in a row at a 2 s boundary, and then a lone operation. A trace showed that progress probes and the lone requests of 16 volumes, which bypass the window, left no operation alone for 2 s.

**Fix.** A step in one kind's base latency raises those of the other kinds, whose next completions lower them again. A drain also starts when the latency stays above its target although the window has shrunk. If an operation with under half of the work ahead of it is then no faster, there was no queue: its latency becomes the base, and the congestion ends.

The earlier drain alone, still with lone samples only, left 9 of the 19 failures. The comparison by work ahead leaves 4, with medians of 180 and 250 ms: waits of up to 2.4 s, or ejections. The overload's backlog, two round trips for the test and the window's growth add up to over 1.6 s. [A test by the rate](gradual-latency-collapse.md) has since fixed those. Ending a congestion after 150 ms of silence instead of 250 ms was not tried, since real throttles have been silent for 198 ms.

**Test.** `test_constant_latency_after_short_pauses` in tests/integration/overload/test_slow_disks.py, and `BurstTest.CongestionEndsIfASmallerWindowDoesNotLowerTheLatency`. `BurstTest.LongLatencyDirectlyAfterAnOverload` has the step after an overload.

**A later trace.** On a machine with much stolen CPU time, a disk at a constant 300 ms still counted as congested for seconds, without one queued operation. Pauses of its thread had looked like a throttle's periods, and the window then grew by only a third per round trip. Above a base latency of 250 ms, such pauses no longer count while the latency is within its target, and an operation at the base latency ends the congestion. Five runs of a reduced benchmark then waited 0.7 to 1.3 s, against 4 failures in 6 before, but with less stolen time. With too few cores, both versions fail. `DeviceWindowTest.PausesOfTheThreadAreNoLastingQueueAtALongLatency` tests the first change.
