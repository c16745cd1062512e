# A detach dropped throttled writes that preceded NBD_CMD_DISC

**Found by** an independent model tester of live migration.

**Symptom.** Of 50 writes under an IOPS limit, 3 to 5 were stored.

**Cause.** The removal of an attachment cancelled every waiting request.

**Fix.** A removal keeps such requests, and waits up to 4 s for them.

**Test.** `tests/integration/migration/test_old_client_writes.py`: `test_detach_runs_throttled_writes_before_disconnect`.
