# An NBD client that stopped reading hung the guest's disk

**Found by** an independent model tester of live migration.

**Symptom.** While a stopped backup held 128 MiB of replies, a guest's read of 4 MiB hung, and every request behind it.

**Cause.** Unsent replies held the volume's shared memory without a timeout.

**Fix.** If a connection waits for shared memory, those that hold some and have made no progress for 1 s are closed. The cost: such a backup fails.

Two existing tests were adapted, since stalled connections are now closed. In `transmission_test.cc`, the clients resume within the timeout; the assertions are the same. In `test_nbd_tools.py`, the connection limit is checked before the reads, and the bound of 256 MiB excludes the bytes that the daemon logs as released. That trusts the daemon's log, so a review added a bound on the process's peak memory.

**Test.** `tests/integration/guests/test_client_isolation.py`: `test_client_that_stops_reading_does_not_block_the_guest`.
