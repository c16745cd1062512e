# `declare-restore` applied a refused resize

**Found by** an independent model tester of operations.

**Symptom.** A volume grew from 64 to 800 MiB, beyond the overcommit limit.

**Cause.** The resize had labelled one replica before it found the other stopped, and a recovery adopts the largest label.

**Fix.** A resize first writes the labels with the old size. Only a failure between the two rounds still leaves the new one.

**Cost.** One more round of label writes per resize.

**Test.** `test_refused_resize_is_not_applied` in tests/integration/etcd_restore/test_restore_replicas.py.

**Second attempt.** The same tester saw a resize fail on a full etcd and take effect at a later `declare-restore`, since only its commit needed etcd. A resize now checks that etcd is writable before it writes a label
(`test_resize_that_a_full_etcd_refused_is_not_applied_later`). If etcd fails after that check, the call returns `UNAVAILABLE`, which leaves its outcome open.
