# QEMU 11.1 crashes when it saves a paused VM whose vhost-user disk is disconnected

**Found by** an independent model tester of the clients.

**Symptom.** `stop` and `migrate` end the source QEMU with SIGSEGV if the daemon is down, or QEMU has yet to reconnect.

**Cause.** By QEMU's source, `vhost_user_blk_inflight_needed` asks for a protocol feature of the device without checking that it is connected.

**Fix.** None. The crash needs no back end, so no reply can prevent it. Only a process that keeps every connection open through a restart, and passes it to the next daemon, would avoid it; that was not built. The manual now names the crash.

**Test.** `tests/integration/migration/test_migration_restarts.py`: `test_qemu_11_survives_a_save_while_the_daemon_is_down`, an expected failure.

Since 3.0, [a proxy](../../vhost-user-proxy.md) keeps the connection open, and replaces the socket keeper.
