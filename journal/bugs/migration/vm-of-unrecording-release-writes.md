# A VM that was replaced under a release before 2.0.1 wrote after the upgrade

**Found by** a model review of the documented limits.

**Symptom.** It reconnected as a new client, and repeated its write over newer data.

**Cause.** Those releases kept no records, and 3.0.0 had deleted the search that replaced them.

**Fix.** A daemon that follows such a release records each VM whose command line names a socket. It does not after 2.0.1, 3.0.0 or a boot, where that would refuse a VM that has unplugged the disk or still waits for it.

**Test.** `test_vm_that_was_replaced_before_the_upgrade_cannot_write` with da9f91e, and `test_current_vm_of_a_release_without_client_records_continues`.
