# A paused vhost-user guest missed a resize if it resumed in another QEMU

**Found by** an independent model tester of the clients.

**Symptom.** The guest kept the old size after a pause, a resize and a migration.

**Cause.** The destination QEMU read the new size when it started, and QEMU interrupts its guest only for a change.

**Fix.** A new QEMU first gets the size that the other host's client last read, and the current size when it starts the device.

**Test.** `tests/integration/migration/test_migration_restarts.py`: `test_guest_sees_resize_during_pause_after_migration`.
