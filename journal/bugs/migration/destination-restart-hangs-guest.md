# A restart of the destination's daemon before the handover hung the guest

**Found by** the project's own documents, and reproduced by an independent model tester of live migration.

**Symptom.** A migrated vhost-user guest's write waited until the guest added another request.

**Cause.** On a standby, only a new request distinguished a running guest from a stopped QEMU.

**Fix.** The standby tells the owner which guest runs. The owner returns that to a restarted daemon, unless it has received a write since. Still open: the owner's daemon has restarted too, or `volume handover` made the guest's host the standby.

**Test.** `tests/integration/migration/test_migration_restarts.py`: `test_write_completes_after_destination_daemon_restarts`.
