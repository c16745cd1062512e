# A slow disk's saturation went unnoticed for up to a minute

**Found by** CI: `test_bandwidth_of_a_limited_disk_stays_low` timed out once, and took 13 to 63 s in other runs.

**Symptom.** A disk that was limited to 8 MiB/s and saturated by guests kept the bandwidth of its formatting, which sets the limit of a resync.

**Cause.** Saturation required 256 KiB of outstanding work in five consecutive intervals. A trace showed 85 to 590 KiB, mostly near 200, at a latency of
12 to 73 ms over a base near zero. So it depended on chance.

**Fix.** 64 KiB suffice if the latency is 10 ms above twice the base, and the device window has seen most of that work in a queue. The test then took 13 to 14 s in eight of eight runs.

**Failed attempt.** Without the window's judgement, an independent model tester saw a plain latency of 25 ms lower the bandwidth to 3 MiB/s. A resync took over 50 s, and takes 11 s now.

**Rejected.** 64 KiB at any latency: a fast disk with eight operations of 4 ms would be taken for one of 16 MiB/s.

**Tests.** That test, unchanged, and `BandwidthEstimatorTest.SlowDeviceSaturatesWithLittleOutstandingWork`.
