# The deletion of a Cinder group reported success and kept a volume

**Found by** an independent model tester, with Debian's Cinder.

**Symptom.** A member with an operator's snapshot stayed in Sidewinder, and Cinder destroyed its record.

**Cause.** Cinder's `_delete_group_generic` does not count `VolumeIsBusy` as a failure of the group.

**Fix.** The driver has its own `delete_group`, which returns the status `error` for the group while a member remains. Cinder's generic deletion of a group's snapshots is
not affected, since the driver never raises `SnapshotIsBusy`.

**Test.** `test_group_stays_while_a_member_is_busy` in `tests/openstack/test_cinder_refusals.py`.
