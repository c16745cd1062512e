# Servers with frozen disks forgot a detach when they restarted

**Found by** an independent model tester of live migration.

**Symptom.** Without a controller, the former owner restarted from its state file, read, and acknowledged a write.

**Cause.** The latest grant was only in memory and on the frozen disk.

**Fix.** [`revoked_generation`](../security/repair-revalidates-grant.md) is also a counter file in `run_directory`. After a reboot the replica waits for a heartbeat, which brings the grant.

**Test.** `test_detach_beside_frozen_disks_survives_a_server_restart` in tests/integration/security/test_former_owners.py, which fails at da9f91e.
