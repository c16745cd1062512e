# A burst with random latencies of 100 to 250 ms ejected every replica of a disk

**Found by** an independent model tester of waits.

**Symptom.** At a median of 130 ms and a maximum of 300 ms, a disk fell from 5,400 to about 300 IOPS. Guests waited over 20 s, and up to 18 replicas were ejected. The simulator had no such case. A new grid of 174 cases (`sidewinder-simulate-overload --burst`, without the cases that follow a saturation) failed 35, some at only 540 IOPS.

**Cause.** `DeviceWindow` lowered its base latency to every fast sample. Ordinary completions then counted as queued, the window shrank, and the disk reported the rate that the window allowed as its capacity.

**Fix.** The estimate now follows from the order of completions. A queue is first in, first out, so the time that an operation lasts after a later one has finished is no queue time; its mean is added to the base latency. And an operation that overtakes others lowers the base only to the age of the oldest of them. With [the step rule](constant-latency-collapse.md), none of the 174 cases failed. The three changes were not measured separately.

Lowering the base only to the mean latency was rejected on paper: after a pause, the mean includes the queue, and would sustain it.

The 144 disk cases of the overload matrix missed one target before, and none after. On real loop devices that Linux throttled to 400 IOPS or 80 MiB/s, with 15 busy volumes, two runs each had no ejection before or after. The quiet volumes' p99 was 394-445 and 1,158-1,275 ms before, and 336-516 and 1,242-1,409 ms after, on a busy machine.

**Test.** `test_random_latency_with_a_high_median` in tests/integration/overload/test_slow_disks.py, and `BurstTest` in tests/unit/overload/burst_test.cc.
