# A replaced VM wrote again when the volume returned to its host

**Found by** the project's own documents, and reproduced by an independent model tester of live migration.

**Symptom.** After a takeover and a later attach to the old host, the old VM reconnected, and its write replaced newer data.

**Cause.** A host admitted every client.

**Fix.** A host records its client processes with the assignment's sequence, and refuses those from before `min_client_sequence`, which the controller raises when the volume has been another host's. The cost: a VM is also refused after a mistaken attach elsewhere, and must be restarted. Still open: a VM that was replaced under an older release (`test_client_admission.py`).

**Test.** `tests/integration/cases/test_old_client_writes.py`: `test_replaced_vm_cannot_write_after_volume_returns`, `test_vm_continues_after_detach_and_attach_to_its_host`.
