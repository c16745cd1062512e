# Volumes of servers that registered late were never recovered

**Found by** an independent model tester of restores.

**Symptom.** Servers that started 12 s after a restart with an empty etcd had only orphans, which `delete-orphans` destroyed under a running guest.

**Cause.** The search ended for good once the servers of the first 5 s had answered.

**Fix.** Each server's record lists its searched disks, and any other disk with replicas restarts the search. Servers that a running one reports are registered as down, so the search waits for them.

**Test.** `test_volumes_of_late_servers_are_recovered` in tests/integration/etcd_restore/test_restore_names.py.
