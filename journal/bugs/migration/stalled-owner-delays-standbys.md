# One stalled owner delayed reads through a healthy one

**Found by** an independent model tester of live migration.

**Symptom.** With 8 volumes migrating from a paused host, a ninth from another host waited up to 5 s.

**Cause.** All forwarded reads shared 64 threads.

**Fix.** Each peer host has its own threads.

**Test.** `tests/integration/migration/test_standby.py`: `test_stalled_owner_delays_no_read_through_another`.
