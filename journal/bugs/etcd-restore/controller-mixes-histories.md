# A running controller mixed two histories of etcd

**Found by** an independent model tester of the operator's tools.

**Symptom.** After a restore to a higher revision, the controller listed volumes that etcd lacked, and never recovered them.

**Cause.** The cache was loaded again only if the revision fell.

**Fix.** Before it resumes its watch, the cache checks that etcd's terms include its own position.

**Test.** `test_running_controller_notices_a_restore_to_a_higher_revision` in tests/integration/etcd_restore/test_restore_detection.py.
