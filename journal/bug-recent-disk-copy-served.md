# An old copy of a disk was served after the loss of the host

**Found by** the developers, as a documented limit; an independent model tester of media faults reproduced it.

**Symptom.** The last replica returned as a copy newer than its last heartbeat, and the guest read old data.

**Cause.** Only the host knew the latest write marks.

**Fix.** The server also stores each replica's mark in its `run_directory` before it acknowledges a write, and flags the replica at a mount that lacks it. That also exposes a
silently lost last write. Each write costs a few more memory stores. An attach after the loss of the host now waits for `server declare-lost` in that case even beside an intact peer.

**Still open** if the server machine reboots too and no peer exists. In one history the machines lose power just after the copy. In the other, one more write is acknowledged first.
Every disk and etcd hold the same bytes in both, and so they do if the disk silently lost that write. An attach that waits in the second history also waits after every power loss of a degraded volume, although
its replica is healthy, and for evidence that never comes. The stale peer has none, since it missed the write in both.

**Rejected.** Only a further durable copy of each mark, stored before the acknowledgement, would differ.

| Where | Why not |
| --- | --- |
| etcd, or another server | A degraded volume must meet the 2 s bound without them. |
| The host's own disk | It is lost with the host. |
| Another disk of the server | The guest would wait when that disk stalls beside a healthy replica. A snapshot of the machine returns both disks together. |
| Any of these, after the acknowledgement | The two histories remain, for a shorter time. Heartbeats do that already; another disk would add only the outages of the control plane. This was not built. |

The identity of the disk's file would expose a `cp`, but no snapshot or lost write, and would flag every disk file that is moved.

**Test.** `test_disk_copy_newer_than_the_last_heartbeat_is_not_served` in `tests/integration/cases/test_lost_evidence.py`.
