# The controller's old mark flagged a last copy that had every write

**Found by** the simulator, which then excused it.

**Symptom.** A disk returned as a copy that lacked only a mount without writes. The host went on writing, and the server restarted before it reached a controller. The replica was then flagged as rolled back, and I/O waited for a salvage.

**Cause.** The server knew of writes since the lost mark only within the current mount.

**Fix.** Its own mark in `run_directory` shows them too, if the lost mount cannot descend from the mount of that write.

**Failed attempt.** Trusting any own mark that the disk covers also passed the test, and covered copies that lack several mounts. But a `run_directory` that returns together with the disk would then have hidden a real rollback.

**Several lost mounts.** The copy's next mount had a lower count than the lost one, so it could have been its ancestor. A mount's count now skips ahead to the Unix time in seconds. Every rule needs only that a descendant
has a higher count, which holds with any clock. A wrong clock merely brings the needless flag back.

**A reboot** between that write and its first heartbeat clears `run_directory`, so the replica was still flagged. Each open now stores the mount and its first write sequence, from which a later mount derives the last one with a write,
without any further disk operation. A record of a later mount counts too. That alone would not do: a second old copy would bring the claim back without the later writes. So the server leaves the decision to the host, through `may_lack_last_writes`. A host with the
latest marks checks them, and any other flags the replica, since nothing then tells the disk from such a copy.

**Failed attempt.** Taking an open in a later mount for the evidence. Its host may be lost before it sets the flag, and `ReplicaTableTest` failed.

**Test.** `LostMountTest.OldMarkSparesALastCopyThatHasEveryWrite`, `LostMountRebootTest`, and `test_old_mark_spares_a_last_copy_that_has_every_write` in tests/integration/mirroring/test_open_mirror_bugs.py.
