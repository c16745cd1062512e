# A daemon restart during a vhost-user migration undid reads in guest memory

**Found by** an independent model tester of the clients.

**Symptom.** On the destination, a page held what it had before a completed read. A Linux guest then wrote that data back to the volume.

**Cause.** QEMU discards a lost connection's dirty log without reading it.

**Fix.** After a reconnect during a migration, the daemon marks every page, so QEMU sends all memory again. Still open: a migration that ends before the daemon returns.

**Test.** `tests/integration/cases/test_migration_restarts.py`: `test_completed_read_migrates_after_source_daemon_stops`.
