# A detach drops the writes of a half-closed connection

**Found by** an independent model tester, on real processes of release 3.0.0.

**Symptom.** libnbd sent 8,300 writes behind a volume limit, then `NBD_CMD_DISC`, and shut down its sending side. A detach or a stop of the daemon dropped
8,297 of them without a log entry. With 8,000 writes, a detach ran all.

**Cause.** The session is paused at 8,192 requests. `HasHungUp` tests only `POLLHUP`, which a half-closed socket does not raise, so the daemon never reads
`NBD_CMD_DISC` and cancels every request.

**Fix.** A detach or a stop first reads each half-closed connection to its end, as it does a closed one.

**Test.** `test_detach_runs_the_unread_final_writes_of_a_half_closed_connection`.
