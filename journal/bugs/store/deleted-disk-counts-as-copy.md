# A deleted disk file counted as a healthy copy

**Found by** an independent model tester.

**Symptom.** The disk file of a running server was deleted. `status` stayed healthy and `ok-to-stop` approved stopping the peer. The writes of that time were lost when the first server exited.

**Cause.** Every check used the open descriptor, which keeps working. The path was compared only after an I/O error, and a difference then closed the disk, which destroyed a deleted file at once.

**Fix.** A disk counts only while its configured path leads to it: the same inode, or for a block device the same device number. One lookup covers a deletion, a rename, a replacement, a mount on top and a new symlink target.
The controller treats such a disk like one that is running out of spare blocks: it still serves and is a source, but gets no new replica, is emptied, and justifies no stop and no deletion. Its volumes show as degraded, so their repairs count as urgent.

| Option | Verdict |
| --- | --- |
| Fail or close the disk | Destroys a last copy, and ejects a replica that still protects against the peer's loss. |
| Link the file back through `/proc` | Linux refuses to link an inode whose last name is gone, and a replaced path may be the operator's intent. |
| inotify | Misses a mount on top, and needs a watch on each component of the path and of each symlink. |
| Look the path up on the disk's thread | A hung mount on top would stall a healthy disk, and all others on a shared thread. |
| **One thread per server, every second and for each probing command** | Chosen. If the lookup takes over 1 s, the probed disks count as stalled for that command. |

The rule that closed a disk after one error without a path is deleted. A device that has really gone fails with `ENODEV`, or fails all reads for 5 s, and is reopened as before. A read-only disk is not remounted without its path.

**Outdated reports.** `ok-to-stop` asked each server, but used only the state of each disk from the answer. The path, the allocation and the bad blocks came from the last heartbeat. It now uses the whole live report, which also
ends the approval beside a peer that has just filled.

**Not covered.** The path can disappear after the approval, as the disk can die then. An edit of `disks` in the configuration is noticed only at the restart, and destroys nothing.

**Test.** tests/integration/disks/test_disk_paths.py, and `test_peer_on_a_full_disk_does_not_count`.

**A hung path,** found by an independent model tester with a FUSE mount that has no daemon, kept the server from exiting, and `ok-to-stop` refused while `status` showed nothing. The thread is no longer joined, and a lookup of 5 s counts
as a lost path. The server's other paths are not checked meanwhile, so `ok-to-stop` counts on none of its disks. A flapping path is emptied at its first loss, and loses nothing.
