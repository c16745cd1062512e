# A restore admitted a VM that had been replaced

**Found by** an independent model tester of the guest front ends.

**Symptom.** A host refused an old VM after a takeover. After a restore of etcd, that VM's write replaced acknowledged data.

**Cause.** The restored record had an earlier `min_client_sequence`, and sent it to the host.

**Fix.** The verification adopts the value from the host's assignment. A volume that is detached during the restore keeps the snapshot's.

**Test.** `test_replaced_vm_cannot_write_after_a_restore` in tests/integration/cases/test_client_admission.py.
