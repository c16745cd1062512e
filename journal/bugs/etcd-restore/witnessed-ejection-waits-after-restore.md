# A restarted owner and the recovery waited for each other

**Found by** an independent model tester of the operator's tools.

**Symptom.** With `ejection_witness = "etcd"`, a guest with a healthy replica hung after a restore.

**Cause.** The owner served only once etcd had its ejection, and the verification needed a serving owner.

**Fix.** An owner that has decided on its in-sync set is proof too. It removes no replica from the rebuilt set.

**Test.** `test_restarted_owner_gets_its_ejection_witnessed` in tests/integration/etcd_restore/test_restore_hosts.py.
