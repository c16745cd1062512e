# A standby that missed a resize shrank the guest's disk

**Found by** an independent model tester of the clients.

**Symptom.** After the migration, the disk had its old size, and reads of saved data failed.

**Cause.** The standby was cut off from the controller, and validated requests against its own size.

**Fix.** The hosts exchange their sizes, and a standby uses the larger.

**Test.** `tests/integration/migration/test_standby.py`: `test_standby_that_missed_a_resize_serves_the_new_range`.
