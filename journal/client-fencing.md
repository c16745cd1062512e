# Revoking replaced clients instead of waiting for them

## Problem

QEMU's NBD client repeats its requests after a reconnect, up to 16 s later, and exits on SIGTERM only once they have completed. It sends 16 at a time, so a host cannot tell an old
write from a new one. Release 2.0.1 had one timer or special case per failure, and seven known ways to lose or drop a client's write. The largest was a wait of 17 s for absent clients
([bug-terminated-vm-overwrites-successor.md](bug-terminated-vm-overwrites-successor.md)). An independent model tester showed that it delayed a healthy guest by 7 s, and did not protect:
behind `--iops 50` or a 250 ms disk, the old VM needed longer than the wait's last 500 ms to drain its queue.

## On one host

| Option | Result |
| --- | --- |
| A longer wait, or one that lasts until the old client is idle | Not built. No bound holds behind a rate limit, and the wait already broke the 2 s promise. |
| Any write revokes every absent client | Not built. An idle NBD guest is absent until its next request, so a tool would cost it its disk. |
| Fence by the replicas' write sequence | Rejected: read repair and reconciliation advance it too, which would revoke the only VM. |
| A VM's write revokes the *absent* VMs that *started* earlier, and a tool's write fails beside a VM | The first design. It leaves the old VM that reconnects just before its successor writes, which the wait had covered, and the one that never lost its connection. |
| The same for every VM that *connected* earlier, absent or not | **Chosen.** |

The order of first connections replaced the start time, because a long-running VM can hot-plug the volume of a younger one. The registry's file already had that order.
A connected VM that is revoked keeps its connection and gets write errors, so a terminated QEMU exits. The cost is that two VMs on one host cannot share a volume. Under the first design they could,
but only until the first restart of the daemon, which is the worse way to find out. No test of the project relied on it. One test of 489 wrote with a tool beside a VM, to prepare its data.

`test_absent_clients.py`, with 40 queued writes:

| Successor and cause | 2.0.1 | Now |
| --- | --- | --- |
| A tool; rate limit or 250 ms disks | Fails | Its write is refused until the VM has exited |
| An NBD VM; rate limit, 250 ms disks or a standby | Fails | The old VM is refused |
| A vhost-user VM; rate limit | Fails | The same |
| A vhost-user VM; 250 ms disks | Passes | The same |
| Either VM, while the old one is still connected | Fails | The old VM's writes fail |
| An NBD VM beside an idle absent one | Waits for over 2 s | No wait |

A VM is recognized by `comm` or by `argv[0]`, since `-name process=` changes the first. The tests' QEMU 10 and 11 run through `ld.so`, and so count as tools.

## Records that were forgotten

These were found by reading the code.

| Fault | Fix |
| --- | --- |
| `GuestHistory` kept 8 outdated guests, and `WaitingWriters` 16 writers and 64 clients. An evicted process could write again. | An eviction revokes the process. The writers' table has room for all 64 connections, since 17 jobs of fio would otherwise get errors. |
| The registry was replaced through a temporary file, and a failure was only logged. A full tmpfs or a lack of descriptors lost a revocation. An unreadable file counted as empty. | Preallocated pages are overwritten in place, through a descriptor that stays open. If a store still fails, no new connection or writer is admitted. Failing closed alone would have hung every guest behind a full `/run`. |
| A connection that the host closed, for a stall, a handshake timeout or a limit, counted as closed by its client. So did a vhost-user reconnect that was refused as a second front end. | It stays recorded as lost. |

The first test of the stalled connection paused two servers to hold a read, and failed in five of eight runs because the read completed. That looked like an answer without a server. The cluster had three servers.

## An undone migration

A destination that had written was a second writer, so its queued writes overwrote a resumed source. `ResumeDetector` now revokes it when the source writes again. A mistake there revokes the live VM,
so the rules went into `tests/model/client_fencing_model_test.cc` first: 3.6 million states in 6 s, with ten planted bugs. Only NBD needs it, since a stopping vhost-user VM leaves its requests in the rings.

| Mechanism | The hosts are in contact throughout, or only the destination's daemon dies after its write | A partition, or a restart of either daemon, around the destination's first write |
| --- | --- | --- |
| 2.0.1 | Overwrites | Not run |
| A VM's sources are the peer's VMs at its first connection. The source's host learns of the destination's first write from an exchange, and then watches the source. | Protects | Overwrites in four of four cases |
| **Chosen:** each host stores the assignment sequences at which its VM first wrote and last resumed. A VM is revoked if it started between the peer's two. | Protects | Protects in all four |

The first mechanism passed its model, because that model's safety property excused a late report. Writing the row of known issues for that excuse showed that it was a loss of acknowledged data.
The sequences need neither contact nor a clock, and no list of sources. Comparing the ages of the two writes was rejected: a message's delay makes the source's write look later, which is the unsafe direction.

| Rule | Reason |
| --- | --- |
| A VM starts at its first write's submission, not its acknowledgement | Behind a frozen disk, the source would resume before it. |
| A VM resumes when its write runs, not when it arrives | A write that is held under the same sequence may be older than the other VM's. |
| A VM that is busy when its host gives up the volume does not resume | Otherwise a terminated VM that empties its queue revokes the successor that was booted on the standby. |
| A VM whose first write arrives while the peer holds one is never revoked | The model found the same loss of the live VM without it, in 11 steps, after I had argued it away by timing. |
| The source's host keeps the volume until the peer has answered | A first version made the destination ask before each handover. That delayed a live VM in a partition, and still raced with a partition that began after the answer. |

Two further cases of [bug-terminated-destination-write.md](bug-terminated-destination-write.md) needed other means:

- **The destination's daemon is down until the resumed source has exited.** The two histories in that entry are equal up to the source's exit, and 2.0.1 ran the write then. But they differ afterwards:
  a completed migration is followed by the detach of the source's host. So a VM's write now waits for that detach, and fails if another client writes there first. The cost falls on a migration that ends within 3 to 18 s of a
  start of the destination's daemon: its first write waits for the detach instead of the source's exit.
- **Both hosts are detached, and the destination's host is attached again.** The new attachment knew nothing of the source's writes. The detach of a standby now revokes its NBD clients that have a waiting write, or are absent.

## Writes before `NBD_CMD_DISC`

Such a write is never acknowledged, so no promise covers it. It runs wherever that is safe. Otherwise the host logs it and counts it in `sidewinder_host_discarded_writes_total`.
A handover used to compare counts of requests to decide whether only such writes remained, and waited in four further cases. It now asks whether any outstanding request belongs to an open connection.

## Histories that no node can tell apart

| Case | One history | The other | Choice |
| --- | --- | --- | --- |
| A final write W on a standby whose daemon is stalled, and a write S to that range on the owner | S, then W: W should run. | W, then S: W must not run. | A Unix stream socket has no timestamps. W yields, and is counted. |
| A final write W waits on one host. The other has written S, and its daemon has restarted. | S was in another range: W should run. | S was in W's range: W must not run. | Only the lost log of ranges differed. Storing it would add a store to each write of a migration, and it is bounded anyway. W yields, and is counted. |
| A daemon outside the clients' PID namespace has an absent client, and a new one writes | A terminated VM and its successor | An idle VM and a tool, or two tools | It sees neither names nor exits. Nobody is revoked without a detach. |
| A release before 2.0.1 served a VM that a takeover has replaced, and the VM connects | It reconnects, and repeats a write. | It hot-plugs the disk. | NBD has no mark of a reconnect, and no record exists. The changelog says to stop such a VM. |
| A VM writes on a standby after an outage of its daemon, and the owner has written meanwhile | The migration has completed. | It was undone. | The write waits for the operator's detach. |
| A VM on the owner is busy, and another one writes on the standby within 0.5 s | The source has resumed at once, and the terminated destination empties its queue. | A terminated VM empties its queue, and its successor has booted on the standby. | Either choice revokes the live VM in one history, so both write. |
| A VM writes on the standby, and then one on the owner that connected during the migration and has never written | The second is a resumed source. | The second is a destination that was started early. | The same. |
