# A paused VM that its host had revoked kept a new VM from the disk

**Found by** an independent model tester of the clients, from the code.

**Symptom.** A volume returned to its host from an unused attach, and another client wrote. The paused VM was then revoked, but counted as connected, so a new vhost-user QEMU was refused.

**Cause.** The key of the keeper's lock followed one of the two sequences that revoke a client.

**Fix.** The key names the process, and only the locks of processes that are not revoked count.

**Test.** `tests/integration/migration/test_client_admission.py`: `test_revoked_paused_vm_does_not_keep_a_new_vm_out`.
