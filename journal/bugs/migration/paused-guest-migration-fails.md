# The destination QEMU exited when a guest was paused during a daemon's restart

**Found by** an independent model tester of live migration.

**Symptom.** The destination refused the migrated queue, whose used index was ahead of the saved available index.

**Cause.** QEMU starts the device after a reconnect even if the VM is paused, and the daemon completed its requests. A migration of a paused VM does not stop the device, so QEMU sent the index from before.

**Failed attempt.** QEMU takes the index from the used ring when it loses a connection, so the daemon closed such a connection when the migration started. That worked with QEMU 7.2 and 10.0. A tester found that QEMU 11.1 then crashes if the VM is paused, and fails the migration of an idle VM, which the daemon cannot tell apart. It was undone: the original bug only fails a migration.

**Second failed attempt.** The daemon closed the connection before any migration, once a guest with event indexes had left the results unread for 500 ms. That worked with QEMU 7.2 and 11.1. But a tester migrated in the second before the reconnect, and [QEMU 11.1 crashed](../front-ends/qemu-11-crashes-disconnected.md). It was undone for the same reason.

**Fix.** None. Holding the requests instead would hang a guest that runs, since a resume sends the daemon no message.

**A save loses the VM,** as an independent model tester of the clients found. A migration to a file completes, and only the restore fails. The pause need only precede QEMU's reconnect, which takes
up to 1 s after the daemon is back (`test_guest_that_is_paused_before_its_reconnect_can_be_saved_and_restored`, an expected failure). The cause is the same, and both attempts above apply.

**Test.** `tests/integration/migration/test_migration_restarts.py`: `test_paused_guest_migrates_after_daemon_returns`, an expected failure. `test_idle_guest_migrates_after_its_request_was_replayed` fails with the attempt.
