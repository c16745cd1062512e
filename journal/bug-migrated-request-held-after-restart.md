# A restart of the destination's daemon before a migration holds the migrated requests

**Found by** an independent model tester of the fix for replayed writes.

**Symptom.** With QEMU 10, a request that migrates in the ring waits until the guest adds another to that queue, or the destination becomes the owner.

**Cause.** That fix treats the first start of a queue on a reconnection as a possible replay by a stopped QEMU.

**Fix.** None yet. The attempt was to allow the requests of a process that had never started a queue. That brought the lost write back (`test_paused_destination_does_not_replay_what_the_drain_left`): a paused destination has never started one either. The two differ only in the time between the connection and the start. The earlier fix stays, since the lost write is worse.

**Test.** `test_request_in_the_ring_runs_if_destination_daemon_restarted_before`, an expected failure.
