# Writes before NBD_CMD_DISC were dropped at SIGTERM, or by a detach during a stall

**Found by** an independent model tester of the clients, from the code.

**Symptom.** Throttled writes of a client that had disconnected were missing after a restart of the daemon. With both servers paused, a detach dropped them after 7 s.

**Cause.** The daemon exited without waiting, and the removal's wait had a timeout.

**Fix.** A stopping daemon exempts them from the limits and waits up to 10 s, while it serves its other clients. A detach waits as long as an open mirror runs them, and says so. A standby that is detached has lost the right to write, so it still drops them.

**Test.** `tests/integration/migration/test_old_client_writes.py`: `test_detach_runs_throttled_writes_before_disconnect`, `test_detach_waits_for_stalled_writes_before_disconnect`.
