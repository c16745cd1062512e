# A restart of the destination's daemon before a migration holds the migrated requests

**Found by** an independent model tester of the fix for replayed writes.

**Symptom.** With QEMU 10, a request that migrates in the ring waits until the guest adds another to that queue, or the destination becomes the owner.

**Cause.** That fix treats the first start of a queue on a reconnection as a possible replay by a stopped QEMU.

**Failed attempt.** Allowing the requests of a process that had never started a queue brought the lost write back (`test_paused_destination_does_not_replay_what_the_drain_left`): a paused destination has never started one either.

**Fix.** The question is no longer whether the VM runs, but whether its copy is current. Each host stores in its state file when its client was last seen running, and reports its own writes to the peer (`GuestHistory`). At a drain the source also reports a hash of its ring indexes, until its next write. A destination that has not run is current if it starts with those indexes. The same record ends two related hangs, after a restart of the owner's daemon and after a handover by command.

**Test.** `test_request_in_the_ring_runs_if_destination_daemon_restarted_before` and `test_running_guest_on_standby_survives_daemon_restart` in `tests/integration/migration/test_migration_restarts.py`.
