# An undeclared restore is not noticed if etcd starts well before the controllers

**Found by** an independent model tester of the latest fixes.

**Symptom.** Every machine rebooted with an old copy of etcd's data, and etcd ran for 20 s before a controller. The first change after the copy was not recovered.
A resized volume was exported with its old size. A new volume was missing, and `status` proposed to delete its replicas as orphans.

**Cause.** A label shows a restore if its revision is not below the start of the next term. The copy's leases expire without a controller, and each expiry takes a revision, so the next term starts above the label's.

**Fix.** A controller that finds etcd restarted reads every key after it has begun its term, and stores the highest revision with the term. An expiry does not raise that revision, and the deletion of a volume does, through its event.
A label names the revision of a write to a volume's record, so one above the bound is lost. Other controllers' writes can only raise the bound, which starts no false recovery, and each controller stores it before it writes anything else.
Positions of nodes keep the old bound, since they include deletions.

**Rejected.** Comparing a label with the revision of its volume's record misses a lost volume, and any later change of the record hides the loss.

**Cost.** The first controller after a restart of etcd reads all keys twice. `ClusterRecord.Term` has a new field.

**Test.** `test_undeclared_copy_of_etcd_is_noticed_after_its_revisions_are_reused` in tests/integration/etcd_restore/test_restore_replicas.py, and `LastWriteTest` in tests/unit/policy/etcd_history_test.cc.
