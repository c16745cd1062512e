# A restore brought back a block device, and the socket's writes failed

**Found by** an independent model tester of the operator's tools.

**Symptom.** A volume had a block device at the snapshot. It was then detached, and attached to the same host without one. After the restore the host created a device, and each write of a tool through the socket failed with `EPERM`.

**Cause.** The recovery only adds to `device_hosts`. `AdoptAssignments` and `AdoptGrant` keep the snapshot's entry, although they adopt a later assignment that has no device.

**Fix.** The recovery forgets the device request of a host that was attached again after the snapshot, unless that host reports a device.

**Test.** `test_restore_keeps_later_changes_of_block_devices`.
