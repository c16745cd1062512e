# A volume that the search had not found was reported as absent

**Found by** an independent model tester of the operator's tools.

**Symptom.** After a restore, `DeleteVolume` with an id succeeded, and the volume then returned. Other calls said that it did not exist.

**Cause.** Only a creation checked for a pending search.

**Fix.** Every call for an unknown volume returns `UNAVAILABLE` until the search has ended.

**Test.** `test_volume_that_is_not_yet_recovered_is_not_reported_as_absent` in tests/integration/etcd_restore/test_restore_names.py.
