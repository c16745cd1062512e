# A resize succeeded while the host daemon was down

**Found by** an independent model tester.

**Symptom.** The restarted daemon offered the old size until its first heartbeat, or for as long as the controllers were down. An NBD client keeps the size that it gets first.

**Cause.** The resize ignored a failed delivery to the host, and a daemon restarts from its state file alone.

**Fix.** A resize is refused unless the owner answers, and is confirmed only once the owner reports the new size. Making the daemon ask first would make its restart depend on the control plane.

The first fix left out the standby, which [learns the size from the owner](../migration/standby-misses-resize.md). An independent model tester showed that a restarted standby then offers the old size if its owner is down:
it had either missed the resize, or kept the owner's size only in memory. It now stores that size, and a resize needs its answer, directly or through the owner. A lost standby must be detached first.
Holding its clients until the owner answers was rejected: after a migration, the guest must reconnect and take the volume from a dead owner.

**Tests.** `test_restarted_standby_offers_the_confirmed_size_without_its_owner` in tests/integration/migration/test_standby.py, and
`test_restarted_host_offers_the_size_that_commands_have_confirmed` in tests/integration/mirroring/test_host_restart.py.
