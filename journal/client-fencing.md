# Revoking replaced clients instead of waiting for them

[client-guards.md](client-guards.md) replaces the rules for a second VM, and several of the histories below.

## Problem

QEMU's NBD client repeats its requests after a reconnect, up to 16 s later, and exits on SIGTERM only once they have completed. It sends 16 at a time, so a host cannot tell an old
write from a new one. Release 2.0.1 had one timer or special case per failure, and seven known ways to lose or drop a client's write. The largest was a wait of 17 s for absent clients
([terminated-vm-overwrites-successor.md](bugs/migration/terminated-vm-overwrites-successor.md)). An independent model tester showed that it delayed a healthy guest by 7 s, and did not protect:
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

An independent review later changed the case of a connected VM; see [below](#independent-review).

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

Two further cases of [terminated-destination-write.md](bugs/migration/terminated-destination-write.md) needed other means:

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

## Independent review

An independent model tester ran these rules with QEMU 7.2, 10.0 and 11.1. Each find has a test that failed before its fix, in `test_second_vm.py` or `test_old_client_writes.py`.

### A second VM by mistake

A VM that was started by mistake took the disk from the healthy one with its first write. On the socket, that looks like a successor beside a terminated VM.

| Option | Result |
| --- | --- |
| Fail the new VM's writes, like a tool's | Not built. It has cached the file system meanwhile, and corrupts it once the first VM exits. |
| Revoke the new VM at its first write | Not built. A terminated VM usually reconnects while its successor boots, so that successor would get I/O errors. |
| Refuse it only if the first VM has written | Not built. It keeps read-only sharing, but admits two VMs that boot together, and needs a new field in the registry's file. |
| **Chosen:** refuse its connection while a VM is connected | QEMU fails to start, as on an image lock. The data is safe in both histories. A successor starts once the old VM has exited. |

A destination must connect beside its source, and a returning VM beside a stopped one. The command line tells them apart: it has `-incoming`. It must name the socket too, since a VM that
once migrated keeps that option and can hot-plug a wrong volume. An absent VM still yields to a new one, because refusing that would bring back the wait after each restart.

The other host of a migration refuses a booting VM in the same way, from the exchange that precedes each connection. That also ends most cases in which a terminated VM and its successor on the standby both wrote.
There `-incoming` alone is enough, since every migration would otherwise depend on how its socket is named. A silent peer refuses nobody.

### Other finds

| Fault | Fix |
| --- | --- |
| A QEMU behind a loader, or a renamed one, counted as a tool, and so had no protection. | The options `-device` and `-drive` identify it too. They replace `argv[0]`. The tests' QEMU 10 and 11 now count as VMs, without a change to the harness. |
| With `hidepid`, a terminated VM that had reconnected overwrote its successor. | The successor's writes fail until that process exits, as they did while it was absent. |
| A source resumed, wrote and exited in a partition. The next VM on its host replaced the stored record, so the destination was never revoked and overwrote that VM's data. The model has one record per process, and could not see it. | The resume's two sequences outlive the VM. |
| A VM that replaced its connection, as for an online resize, moved behind its destination and revoked it. This was found by reading, and has only a unit test. | A further connection is recorded next to the first. |

### The histories, checked again

The last two rows of the table above compared only requests. The hosts can also read `-incoming`, so both arguments failed in part, and real QEMUs lost acknowledged data in both.

| Case | Attempt | Verdict |
| --- | --- | --- |
| Two VMs write within 0.5 s | A source completes its writes before its destination runs. So any write of a VM that follows an incoming VM's first write supersedes that VM at once. The window was also wider than stated: with the controller down, one early write of the source was unprotected for the whole outage. | Fixed while the hosts have contact. Without it, a write just before the migration's end and one just after the resume run under the same sequence. |
| The source has never written | A VM without `-incoming` is no destination, so the sequence at its boot counts as its start. | Fixed if it booted on the owner. The model showed the rest: one that booted on the standby shares its sequence with the destination's first write, like a VM that is booted by mistake after a migration. Two incoming VMs look alike. |
| Both final writes | Storing the ranges settles the second until the log overflows. Nothing dates input that a stalled daemon has not read. | Limit. The write was never acknowledged, so no promise covers it. |
| Replaced under a release before 2.0.1 | 2.0.1 does tell most such VMs apart, by their command lines, and its records stay valid. Only an NBD disk that was hot-plugged has two equal histories. | Limit. Keeping that search would serve only an upgrade that skips 2.0.1. |
| Clients in another PID namespace | Revoking each absent client at a write costs an idle VM its disk after a tool's write. Refusing the write never ends, since no exit is visible. | Limit, as in 2.0.1, which did not wait for such clients either. |
| A write of unknown age | The source's exit does not decide: `test_write_of_terminated_destination_spares_source_that_has_exited` lost data with that rule. A terminated QEMU differs only in its threads' stacks, which the daemon's user may not read. | The wait stays. It breaks the 2 s bound to keep a saved write, and ends at the detach that follows each migration anyway. |

In each remaining case a live process makes a later write, which any shared disk would run too.

### Cost

With 4 KiB random writes over NBD at depth 32, `WriteFence` and `ClientRegistry` had 32 of about 7,400 samples of the host daemon: 0.4%, or about 65 ns per write.
The daemon's whole CPU time per write was 11.9, 11.0 and 11.4 µs in 2.0.1, and 11.6, 12.9 and 12.2 µs now, alternating on three busy cores. That includes every other change since, and is within the noise.

Nothing more could be deleted. Each rule of `WaitingWriters` and `PeerWrites` covers a write that has not run yet, or a tool, and the new rules cover neither.

## Second independent review

Another independent model tester checked those fixes with QEMU 7.2 on both front ends: immediate restarts after SIGKILL and `quit`, takeovers, migrations to and from a 2.0.1 host,
saves, and volumes that move between running VMs. No data was overwritten. Three hot plugs cost a VM its disk.
Two had one cause: a record described a process, and outlived that process's use of the volume. A use now ends when the process closes its last connection itself.

| Case | Cause | Fix |
| --- | --- | --- |
| A volume alternates between VMs on its owner and its standby. | The stored `WritingVm` outlives an unplug, so the next plug looks like a resumed source. | Only a reconnect inherits the record. A new use deletes it. |
| A migrated VM plugs a volume from its command line again, beside another VM. | `-incoming` and the socket stay in the command line. | The registry's file lists incoming VMs that have unplugged the disk, and they count as hot plugs from then on. |
| A vhost-user disk is unplugged while the daemon is down, and another VM on that host writes. | The first VM counts as absent. | Not built, and in [Known issues](../README.md#known-issues). No daemon sees that use end, so the proxy would have to record it. |

The refusal on the other host has a cost: a terminated destination whose write is held stays connected, so by that rule no VM boots on the owner until it is killed or its host is detached.

## A source that is busy at the handover

Without contact, a source that resumed at once and kept writing never counted as resumed, since a busy VM may be a terminated one that empties its queue. Both VMs then wrote, in turns.
But the other host knows whether its own VM is incoming, and a source completes its writes before its destination runs. So a busy VM now reports its resume too, and that revokes only an incoming VM.

| Attempt | Result in the model |
| --- | --- |
| Any busy VM revokes an incoming one | It revokes the live VM in 13 steps: a terminated VM empties its queue, while its successor, which has not written yet, migrates. |
| Unless it has been absent, or a later VM has connected to its host | It revokes the live VM in 17 steps: the busy VM is a terminated destination, and its resumed source had arrived by migration and never written. |
| **Chosen:** it must also have booted on its host | No violation in 12 million states |

**Cost.** That VM's host keeps the volume until the peer has answered. So in a partition, a successor that was booted on the standby waits for the contact or a detach once the terminated VM has written.

An independent model tester showed that the wait also hit the resumed source: its destination's next write started a handover, which stopped the source's I/O and could not finish before the contact returned.
The host now keeps serving while it keeps the volume. Only a restart of its daemon in that state still makes the source wait.

The rest has equal histories. In each, the hosts have no contact, and VM A is on the owner, and incoming VM B on the standby.

| What the nodes see | One history | The other |
| --- | --- | --- |
| A writes, and then B's first write takes the volume | A's write preceded the end of the migration, so B's must run. | A had resumed and B was terminated, so B's must not. Both of A's writes run under the same sequence, and the hosts share no clock. |
| A is busy at the handover, and a third VM has been on its host, or may have been while A was absent | A is B's source, and has resumed. | A was terminated and empties its queue. The third VM was B's source, and B is live. |
| A is incoming too and busy, and B has not written before | A is B's source, and has resumed. | B is A's source, and has resumed. |

The code is coarser than this table in one respect: one reconnect, or one arrival by migration, disqualifies a busy source for as long as it runs.
The first row's window could shrink if the controller told the owner that a destination's write has requested the handover. That is not built, and a write just before that message would stay ambiguous.

## A final write in the first 700 ms of a silence

A test of final writes failed once on an overloaded machine: in a partition, an unacknowledged write on the standby replaced a later, acknowledged one. Such a write may run unannounced for 700 ms after its connection
closed, because a silent peer delays each new connection on the owner for as long. Both halves of that argument had a gap, and a test of each failed in every run before its fix.

| Gap | Fix |
| --- | --- |
| The standby read the close late, by less than the 700 ms that count as a stall. Its interval then ended after the owner's. | The interval starts at the last timer tick but one, which is 200 to 400 ms before the close is read. |
| A connection that arrived during a running exchange was admitted when that exchange timed out. | Each caller waits for its own 700 ms. |

The first guess was that calls fail at once in a partition. Measured admissions took 0.70 s each. But an independent model tester measured 5 to 27 ms behind a firewall rule that answers with a TCP reset.
That looks like a daemon that is down, so a failed call now waits out the 700 ms too. The cost falls on each new connection in a migration whose other daemon is down.
Removing the interval would end this kind of fault, but a detach right after a disconnect would then discard final writes that run today.
