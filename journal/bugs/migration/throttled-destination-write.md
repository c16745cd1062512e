# Throttled writes of a terminated destination overwrote newer data

**Found by** an independent model tester of [the fix for held writes](terminated-destination-write.md).

**Symptom.** Under a bandwidth limit, with the controller paused, all four writes of a destination QEMU that got SIGTERM replaced acknowledged writes of the resumed source.

**Cause.** A standby announces only the writes that its router holds. These still waited in the rate limiter.

**Fix.** On a standby, a write flushes the rate limiter, so it is announced at once. The cost: the requests that wait at that moment escape the limits. The front ends bound their number.

**Test.** `test_queued_writes_of_terminated_destination_spare_resumed_source` in `tests/integration/migration/test_old_client_writes.py`.
