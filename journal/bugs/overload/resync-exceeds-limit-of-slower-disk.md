# A resync took all of a disk that was slower than at its formatting

**Found by** a model developer of an earlier round.

**Symptom.** Without `disk_bandwidth`, a resync took 98% of a throttled disk until saturation revealed its bandwidth, and again after each restart. A disk with over a fifth of the estimate never saturated, and exceeded 20% throughout.

**Cause.** The limit rested on a measurement that could be years old, or inflated by a throttle's allowance.

**Fix.** A disk counts as having 2 MiB/s until that delays background traffic by 100 ms. `BandwidthCheck` then writes for up to 70 ms, with a second free of background traffic on either side. A throttle admits 100 ms of its rate at once, so the bytes are divided by the time plus 100 ms. The check itself thus stays below 20%. Its result bounds the estimate for 30 s.

A budget of busy time was rejected on paper: a token bucket refills during the pauses, so it answers at full speed until the traffic has its whole rate.

**Cost.** On a disk without an allowance, the result is about 40% of the bandwidth, and a resync takes about 6% instead of 19%. It also starts up to 1.1 s later at each server. `disk_bandwidth` avoids both. [A change that raised the 6% to 15%](../../host-link-limit.md#a-disk-of-unknown-bandwidth) was reverted, since it weakened the limit.

**Limit.** No check within 20% can see past a longer allowance or a cache, since the device answers exactly like a faster one. Saturation still reveals those within 2 s, as it does a disk that slows down between checks.

**Test.** `test_disk_that_is_slower_than_at_its_formatting` in tests/integration/overload/test_background_limit.py, and `BackgroundLimiterTest.DiskThatIsSlowerThanAtItsFormattingKeepsItsLimit`. tests/integration/overload/test_open_overload_bugs.py shows a disk that slows down between checks.

**Regressions**, found by an independent model tester. The check took latency for a limit: at 10 ms per operation, a resync took 16 s instead of 5 s. It now gives no result above 5 ms, where only saturation corrects the estimate, as before (`BandwidthCheckDoesNotTakeLatencyForALimit`). And the attach after a power loss waited up to 6 s for the check, since its merge read as background traffic. Guests wait for those reads, so they are now guest reads.
