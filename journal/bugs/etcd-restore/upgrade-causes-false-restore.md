# An upgrade of the controllers was taken for a restore

**Found by** an independent model tester of restores.

**Symptom.** While one controller still ran 4ed11a3, every volume became unverified.

**Cause.** The heartbeat's position had lost its time, which that release needs.

**Fix.** The field is sent again.

**Test.** `test_rolling_upgrade_of_the_controllers_is_not_a_restore` in tests/integration/etcd_restore/test_restore_detection.py.
