# The first write after a handover took three disk operations

**Found by** an independent model tester of migration.

**Symptom.** It waited 2.4 to 2.8 s on 800 ms disks.

**Cause.** The new owner's open waited for the old stream's last metadata update, and only then stored its fence. The record and the write followed.

**Fix.** The server stores the fence while the old operations drain, and answers after both. At most one such update is outstanding, so repeated opens of a frozen disk queue no more.

**Test.** `test_handover_on_slow_disks_meets_the_wait_limit` in tests/integration/migration/test_standby.py.
