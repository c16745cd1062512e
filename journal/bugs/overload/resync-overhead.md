# A resync took all of a large disk's bandwidth

**Found by** an independent model tester of waits.

**Symptom.** The resync of scattered 4 KiB first writes took 95-100% of a 16 TiB disk, while `resync_bytes_total` showed 8%.

**Cause.** The first write to a unit of 64 KiB zeroes the rest. That write-back, the journal records and the table pages reach the device as metadata, which the limiter never saw.

**Fix.** The records of a background write are background traffic. When the store applies the write, it measures how much write-back and how many checksum and extent pages it has added, and the limiter delays the next background requests by that. The write-back starts at once, so that it forms no batch, and is never delayed. Later requests reserve as much as the recent ones caused. Charging exactly left one second 0.3% above the limit, so deferred work pays an eighth more.

Still open: checksum pages are paid for in advance, but written in passes of up to 32,768 pages. A change from overwrites to first writes can also exceed one second's budget by what was in flight.

**Cost.** Payload as a share of the limit, in the simulator: mixed sizes 0.85 instead of over 0.9, scattered 64 KiB writes 0.72-0.85 instead of 0.8-0.9, and scattered 4 KiB writes 0.37 instead of 0.475. Small first writes to a large disk are over ten times slower, since they now pay for their padding.

**Test.** `BackgroundLimiterTest.CoversAllDeviceWorkOfScatteredFirstWrites`, and tests/integration/overload/test_background_limit.py, which reads the kernel's counters.
