# The destination QEMU exited when a guest was paused during a daemon's restart

**Found by** an independent model tester of live migration.

**Symptom.** The destination refused the migrated queue, whose used index was ahead of the saved available index.

**Cause.** QEMU starts the device after a reconnect even if the VM is paused, and the daemon completed its requests. A migration of a paused VM does not stop the device, so QEMU sent the index from before.

**Failed attempt.** QEMU takes the index from the used ring when it loses a connection, so the daemon closed such a connection when the migration started. That worked with QEMU 7.2 and 10.0. A tester found that QEMU 11.1 then crashes if the VM is paused, and fails the migration of an idle VM, which the daemon cannot tell apart. It was undone: the original bug only fails a migration.

**Fix.** The daemon closes the connection before a migration, and only for a VM that is evidently stopped. A guest with event indexes, such as Linux, publishes which result it has read. If the results of a reconnect stay unread for 500 ms and no dirty log is enabled, the daemon closes the connection once. The cost is a further second in which QEMU 11.1 [must not save the VM](bug-qemu-11-crashes-disconnected.md).

**Still open.** A guest without event indexes, which cannot be told from an idle one, and a migration that has started by then. Holding the requests instead would hang a guest that runs, since a resume sends the daemon no message.

**Test.** `tests/integration/cases/test_migration_restarts.py`: `test_paused_guest_with_event_indexes_migrates_after_daemon_returns`. `test_paused_guest_migrates_after_daemon_returns` is an expected failure. `test_idle_guest_migrates_after_its_request_was_replayed` fails with the first attempt.
