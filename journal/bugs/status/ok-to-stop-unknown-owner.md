# `ok-to-stop` approved the last in-sync replica without evidence

**Found by** an independent model tester of the operator's tools, and another one after a restore of etcd.

**Symptom.** With the owner cut off from the controller, or with a snapshot's layout, it approved a stop that hung the guest.

**Cause.** It fell back on etcd's set, which may be too large.

**Fix.** An in-sync set counts only from an owner that answers, or after a clean detach. No stop is approved, and no drain ends, during the recovery from a restore.

**Cost.** A rolling restart waits for hosts that are down with volumes attached.

**Test.** `test_ok_to_stop_refuses_while_the_owner_does_not_answer` in tests/integration/repairs/test_replica_deletion.py, which fails at da9f91e.
