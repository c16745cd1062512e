# One dead disk kept a volume unverified for ever

**Found by** an independent model tester of restores.

**Symptom.** The volume had an intact replica, but `declare-lost` refused the running server of the other.

**Cause.** Only the loss of a whole server ended the wait, and the command could not see what a verification waited for.

**Fix.** The record states the awaited servers, and `declare-lost` on a running one lists those volumes.

**Test.** `test_single_dead_disk_can_be_given_up` in tests/integration/etcd_restore/test_restore_replicas.py.
