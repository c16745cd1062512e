# An old copy of a disk was served after the loss of the host

**Found by** the developers, as a documented limit; an independent model tester of media faults reproduced it.

**Symptom.** The last replica returned as a copy newer than its last heartbeat, and the guest read old data.

**Cause.** Only the host knew the latest write marks.

**Fix.** The server also stores each replica's mark in its `run_directory` before it acknowledges a write, and flags the replica at a mount that lacks it. That also exposes a
silently lost last write. Each write costs a few more memory stores. An attach after the loss of the host now waits for `server declare-lost` in that case even beside an intact peer.

**A limit remains** if the server machine reboots too and no peer exists. In one history the machines lose power just after the copy. In the other, one more write is acknowledged first.
Every disk and etcd hold the same bytes in both, and so they do if the disk silently lost that write. An attach that waits in the second history also waits after every power loss of a degraded volume, although
its replica is healthy, and for evidence that never comes. The stale peer has none, since it missed the write in both.

**Rejected.** Only a further durable copy of each mark, stored before the acknowledgement, would differ.

| Where | Why not |
| --- | --- |
| etcd, or another server | A degraded volume must meet the 2 s bound without them. |
| The host's own disk | It is lost with the host. |
| Another disk of the server | The guest would wait when that disk stalls beside a healthy replica. A snapshot of the machine returns both disks together. |
| Any of these, after the acknowledgement | The two histories remain, for a shorter time. Heartbeats do that already; another disk would add only the outages of the control plane. This was not built. |

**The identity of the disk's file** could be stored at each open, and consulted only in this situation. That would pass the test, which renames a copy into place. But `cp` onto the file and `dd` onto a device keep the identity, as does a snapshot's
rollback, and the fleet's disks are devices. It would also stop the complete copy that an operator makes to rescue a disk after a crash. It was not built.

**The two histories,** for a volume whose only in-sync replica is on server S, and a moment T after S's last heartbeat:

| | First | Second |
| --- | --- | --- |
| At T | The host and S lose power. | The disk is copied. One more write is acknowledged, the host and S lose power, and the copy is put back. |
| The disk, etcd and the stale peer | As at T | As at T |
| The memory of the host and of S | Empty | Empty |
| Required | Serve: a healthy in-sync copy exists, and no evidence will ever arrive. | Nothing. A write that is saved while degraded survives only as long as its server does, and that server's disk was replaced. |

So the attach serves. **It now also emits `replica_unverified`** in exactly this situation, which tells an operator who did restore a disk which volumes to check. A restart of only the server's daemon emits nothing, since its own mark decides.

**An independent model tester** checked the histories, and looked for durable state outside the copied bytes.

| Idea | Why not |
| --- | --- |
| Store the mark on any third disk or node that answers within 100 ms | It adds an operation to each degraded write. When none answers, the write must still be acknowledged, and the histories return. |
| Before the first degraded write, record that such writes *may* follow | True in both histories. |
| The device's own counter of written bytes, or a file's change time | A restore raises it, but so do writes in flight at a power loss, and a rescue copy. A snapshot's rollback does not, and a lost write counts like a stored one. |
| A monotonic counter in a TPM | Too slow for each write, and any coarser step leaves both histories. |

None ends the kind, so this is now a limit in the guarantees.

**Test.** `test_disk_copy_newer_than_the_last_heartbeat_is_not_served`, `test_disk_copy_newer_than_the_last_heartbeat_is_reported_after_a_reboot` and `test_attach_reports_a_last_replica_without_marks` in `tests/integration/mirroring/test_lost_evidence.py`.
