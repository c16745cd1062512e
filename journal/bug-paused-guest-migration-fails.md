# The destination QEMU exited when a guest was paused during a daemon's restart

**Found by** an independent model tester of live migration.

**Symptom.** The destination refused the migrated queue, whose used index was ahead of the saved available index.

**Cause.** QEMU starts the device after a reconnect even if the VM is paused, and the daemon completed its requests. A migration of a paused VM does not stop the device, so QEMU sent the index from before.

**Fix.** QEMU takes the index from the used ring when it loses a connection. The daemon closes such a connection when the migration starts, unless requests are still in flight.

**Test.** `tests/integration/cases/test_migration_restarts.py`: `test_paused_guest_migrates_after_daemon_returns`.
