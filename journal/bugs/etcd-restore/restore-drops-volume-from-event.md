# An ejection just after a restore was logged without its volume

**Found by** an independent model tester who checked clients' records.

**Symptom.** `events --volume` did not list it.

**Cause.** The reporting host was compared with the owner in the unverified record.

**Fix.** That check skips records from before the restore.

**Test.** `test_ejection_before_the_verification_is_listed_for_its_volume` in tests/integration/etcd_restore/test_restore_hosts.py.
