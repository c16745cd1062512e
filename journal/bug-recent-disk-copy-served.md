# An old copy of a disk was served after the loss of the host

**Found by** the developers, as a documented limit; an independent model tester of media faults reproduced it.

**Symptom.** The last replica returned as a copy newer than its last heartbeat, and the guest read old data.

**Cause.** Only the host knew the latest write marks.

**Fix.** The server also stores each replica's mark in its `run_directory` before it acknowledges a write, and flags the replica at a mount that lacks it. That also exposes a
silently lost last write. Each write costs a few more memory stores. An attach after the loss of the host now waits for `server declare-lost` in that case even beside an intact peer.

**Still open** if the server machine reboots too and no peer exists. In one history the machines lose power just after the copy. In the other, one more write is acknowledged first.
Every disk and etcd hold the same bytes in both, so an attach that waits in the second also waits after every power loss, for evidence that never comes. Only a third
durable copy of each mark would differ, and a degraded volume without a control plane has nowhere to put it.

**Test.** `test_disk_copy_newer_than_the_last_heartbeat_is_not_served` in `tests/integration/cases/test_lost_evidence.py`.
