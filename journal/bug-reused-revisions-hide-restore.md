# An undeclared restore is not noticed if etcd starts well before the controllers

**Found by** an independent model tester of the latest fixes.

**Symptom.** Every machine rebooted with an old copy of etcd's data, and etcd ran for 20 s before a controller. The first change after the copy was not recovered.
A resized volume was exported with its old size. A new volume was missing, and `status` proposed to delete its replicas as orphans.

**Cause.** A label shows a restore if its revision is not below the start of the next term. The copy's leases expire without a controller, and each expiry takes a revision, so the next term starts above the label's.

**Open.** No fix was tried. Two were considered:

- Compare a label with the revision of its volume's record. That misses a lost volume, and any later change of the record hides the loss.
- Store with each term the highest revision of any key that existed before it, and compare labels with that. Positions of nodes need today's bound, since they include deletions.
  This looks sound, but must hold while other controllers write, because a wrong bound starts a false recovery.

`controller declare-restore` avoids the bug.

**Test.** `test_undeclared_copy_of_etcd_is_noticed_after_its_revisions_are_reused` in tests/integration/cases/test_restore_replicas.py, expected to fail.
