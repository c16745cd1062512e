# The controller's old mark flagged a last copy that had every write (partly open)

**Found by** the simulator, which then excused it.

**Symptom.** A disk returned as a copy that lacked only a mount without writes. The host went on writing, and the server restarted before it reached a controller. The replica was then flagged as rolled back, and I/O waited for a salvage.

**Cause.** The server knew of writes since the lost mark only within the current mount.

**Fix.** Its own mark in `run_directory` shows them too, if the lost mount cannot descend from the mount of that write.

**Failed attempt.** Trusting any own mark that the disk covers also passed the test, and covered copies that lack several mounts. But a `run_directory` that returns together with the disk would then have hidden a real rollback.

**Open.** After a reboot, or if the copy lacks several mounts, nothing orders the two histories, and the replica is flagged. A read-only mount's id is covered by every later mount that finds the same journal; no failure of that was found by reading the code.

**Test.** `RecoveryTest.OldMarkSparesALastCopyThatHasEveryWrite`, and `test_old_mark_spares_a_last_copy_that_has_every_write` in tests/integration/cases/test_open_mirror_bugs.py.
