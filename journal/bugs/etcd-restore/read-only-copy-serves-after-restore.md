# A replaced read-only last copy served old data after a restore

**Found by** an independent model tester who followed earlier leads. The journal had argued a narrower case.

**Symptom.** The replacement's server was down and unknown to the restored etcd. The volume became healthy on its two stale replicas.

**Cause.** A read-only disk cannot store the label that names its replacement. Its server flags that doubt, but the recovery answered it by listing only the registered servers.

**Fix.** Such a volume also needs proof that no server is unknown: the server lists of over half of the servers, which must have run through the restore, or `controller confirm-servers`.

**Wrong guesses.** One running server's list is not enough, since it may have been cut off when a server was added. Nor is a list from just before `declare-restore`, which the restored etcd may have sent itself.

**Cost.** If half of the servers restarted too, a degraded volume without a running owner waits for that command.

**Test.** `test_replaced_read_only_last_copy_waits_for_its_successor` in tests/integration/etcd_restore/test_restore_replicas.py.
