# Volumes showed as healthy without two good copies

**Found by** a model developer of an earlier round, and an independent model tester of the dashboard.

**Symptom.** Idle volumes of a killed or frozen server counted as healthy. So did a volume with a sector that no replica could read.

**Cause.** The state followed only the in-sync set, which changes when a write is delayed.

**Fix.** A volume is degraded unless two servers have a working in-sync replica and no sector is unreadable or mismatched. The waits for a resync or a move still end if such sectors are all that is wrong.

**Test.** `test_idle_volumes_of_an_unavailable_server_are_degraded` in tests/integration/operations/test_status.py, which fails at da9f91e. So does the test after it.
