# A restore admitted a VM that had been replaced

**Found by** an independent model tester of the guest front ends.

**Symptom.** A host refused an old VM after a takeover. After a restore of etcd, that VM's write replaced acknowledged data.

**Cause.** The restored record had an earlier `min_client_sequence`, and sent it to the host.

**Fix.** The verification adopts the value from the host's assignment. For a detached volume it comes from the latest grant on the replicas, which now lists the hosts of the last guests. If a later generation has no such grant, as in plaintext, every former client is refused. A host also keeps a refusal for good.

**Test.** `test_replaced_vm_cannot_write_after_a_restore`, `test_vm_that_was_replaced_after_the_snapshot_cannot_write` and `test_current_vm_continues_after_a_restore_during_its_detach` in tests/integration/migration/test_client_admission.py.
