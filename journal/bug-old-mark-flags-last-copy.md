# The controller's old mark flagged a last copy that had every write (partly open)

**Found by** the simulator, which then excused it.

**Symptom.** A disk returned as a copy that lacked only a mount without writes. The host went on writing, and the server restarted before it reached a controller. The replica was then flagged as rolled back, and I/O waited for a salvage.

**Cause.** The server knew of writes since the lost mark only within the current mount.

**Fix.** Its own mark in `run_directory` shows them too, if the lost mount cannot descend from the mount of that write.

**Failed attempt.** Trusting any own mark that the disk covers also passed the test, and covered copies that lack several mounts. But a `run_directory` that returns together with the disk would then have hidden a real rollback.

**Several lost mounts.** The copy's next mount had a lower count than the lost one, so it could have been its ancestor. A mount's count now skips ahead to the Unix time in seconds. Every rule needs only that a descendant
has a higher count, which holds with any clock. A wrong clock merely brings the needless flag back.

**Open.** If the machine reboots between that write and its first heartbeat, `run_directory` is gone and the replica is flagged. Storing the write's mount on the disk would not do: a second old copy would bring that
claim back without the later writes. `test_old_mark_spares_a_last_copy_after_a_reboot` shows this, and is expected to fail.

**Test.** `LostMountTest.OldMarkSparesALastCopyThatHasEveryWrite`, and `test_old_mark_spares_a_last_copy_that_has_every_write` in tests/integration/cases/test_open_mirror_bugs.py.
