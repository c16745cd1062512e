# A daemon restart at the end of a live save undid reads in the restored VM

**Found by** an independent model tester of the clients.

**Symptom.** A running vhost-user VM migrated to a file, and its daemon was down at the end. The restored VM ran, and the buffer of a completed read had its old content.

**Cause.** QEMU [discards the dirty log of a lost connection](restart-loses-dirty-log.md). Only a peer's host checked for that.

**Fix.** The state file records an unread log until QEMU reads it, the VM continues without it, or another VM boots. A new process with a queue that starts at a nonzero index was restored, and
is then refused. QEMU awaits no reply at that point, so the VM runs without its disk until the reconnect blocks it, a second later.

The cost: until a VM boots or the volume is detached, an older, intact save is refused too. A restore after a detach, or on another host, is not checked, since the record ends with the attachment.

**Test.** `test_restored_guest_writes_only_if_its_save_has_every_completed_read` in `tests/integration/migration/test_migration_restarts.py`.

An independent model tester of the fixes passed the check with an unused first queue, and with an unused standby. It now covers every queue, and only a peer with a vhost-user guest exempts a VM.

Since 3.0, [a proxy](../../vhost-user-proxy.md) keeps the connection open, and replaces the socket keeper.
