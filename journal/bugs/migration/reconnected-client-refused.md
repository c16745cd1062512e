# A client that had closed its connection was refused later

**Found by** an independent model tester of the fix for replaced VMs.

**Symptom.** After a daemon restart, a VM that unplugged a disk could not plug it in again once another host had used the volume.

**Cause.** `ClientRegistry` kept the record of the connection that the restart had ended, beside that of the reconnection.

**Fix.** A reconnection replaces one lost connection of its process.

**Test.** `test_client_that_reconnected_and_then_closed_may_return` in tests/integration/migration/test_old_client_writes.py.
