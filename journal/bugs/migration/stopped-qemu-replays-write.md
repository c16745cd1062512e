# A stopped QEMU without an in-flight region replayed an old write

**Found by** independent model testers of the clients and of live migration.

**Symptom.** After a reconnect, the stopped QEMU of a migration ran a write that was left in its ring, took the volume, and replaced newer data.

**Cause.** A reconnect was recognized only by an initialized in-flight region. A QEMU that has never started the device, or has reset it, has none.

**Fix.** A connection that starts a queue without having read the configuration is a reconnect too. That caused [a hang](migrated-request-held-after-restart.md). The write still ran if a command made that host the owner, because an owner allowed every replay. The record that ended the hang outlives the migration and the daemon, and an owner obeys it too.

**Test.** `tests/integration/migration/test_old_client_writes.py`: `test_stopped_source_without_inflight_region_does_not_replay`, `test_paused_destination_does_not_replay_what_the_drain_left`.

A tester of that fix found that an owner still trusted a guest that had last run on a standby, without any report from the peer. Now it needs a report, unless this daemon has itself seen the guest run (`MigrationRouterTest.GuestOfAStandbyReplaysAfterATakeoverOnlyIfItWasSeenRunning`).
