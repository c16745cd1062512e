# Forwarded reads accumulated on a stalled owner

**Found by** an independent model tester of live migration.

**Symptom.** In a freeze of 40 s, the owner queued 864 MiB for 96 MiB of reads.

**Cause.** The standby repeated each call after 5 s, and the owner cannot cancel a read.

**Fix.** The call waits for its answer. Keepalive pings detect a lost owner.

**Test.** `tests/integration/migration/test_standby.py`: `test_forwarded_reads_do_not_accumulate_on_a_stalled_owner`.
