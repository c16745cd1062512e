# Quorum mode

## Problem

A takeover had to fence every replica that etcd lists as in sync, because the old host may have ejected the others on its own. So after the loss of a rack, or a site's power loss with one dead server,
volumes waited for `declare-lost --allow-data-loss`. `mirror.ejection_witness = "etcd"` made that declaration safe for writes. But it was a setting of the host, which the next owner could not see, it
still needed the operator, and a cut-off host kept returning old data.

## Options

| Option | Result |
| --- | --- |
| Make it the default | Impossible beside the 2 s without a control plane. If a host and one server are cut off, either they continue or a takeover does. |
| A read lease | Pausing a VM can stop its clock, and the model then finds a stale read (`ReadUsesEarlierReply`). Confirming reads only after a silence is a lease too. |
| "etcd or a voter" for every volume | Not modeled. Every read would pay, and the voter must survive a power loss, so it needs a disk, write marks, placement and restore logic. A third replica gives the same availability with what exists. |
| A mode per volume, in which one replica alone needs etcd's consent, and each read a second reply | Chosen. [docs/quorum.md](../docs/quorum.md#how-it-works) has the rules. |

## Changes to the design, and what the model said

The model came first. It calls the shipped `DecideAttach` and `IsOwnershipConfirmed`. The default run takes 3 s, and the largest configuration has 17 million states.

| Change | Reason | Result |
| --- | --- | --- |
| A clean grant sets the requested mode | Otherwise a new volume has the default mode for its first milliseconds, and a detached one cannot switch. | Safe. For any other grant it is a stale read. |
| A rejoin replaces a running switch | A read-only last copy never stores the switch's record, and would block its own replacement. | Safe. |
| A report carries the id of the volume's last verification, from the layout | The design had the cluster's restore id, returned in a refusal. The layout already reaches the owner, and a volume can be verified twice in one restore. | The same rule. |
| Only reports with the mode need that id | To leave default volumes unchanged. | **Wrong.** A stale read in 24 steps. |

The last counterexample has no quorum mode in it, so it was a bug of the default mode too. A host reports the set {A}, B rejoins, etcd is restored, and a delayed copy of that report arrives. A takeover then
fences only A, while the old host still reads from B. No simulator seed had found it. Now every report carries the id, and the variant is a planted bug.

The model lets a skipped replica join the attach's record if it opens late. The product does not: the checks for a disk that lacks the last writes run only on replicas that were fenced before the decision. So it counts as unverifiable, and is resynced.

One existing behaviour had to go. After a restore of etcd, an owner that was still opening could vouch for its volume, so that its ejection reached etcd. A takeover may have skipped exactly the replica that it has, so it now waits for the other server.

## Confirming reads

Any reply on an open stream is a confirmation, since a server closes the stream when it is fenced. So the data counts as one, and reads of one loop iteration share the second request.

| Connection for that request | For | Against |
| --- | --- | --- |
| Stream | It shares a send with the volume's data. | It can wait behind 64 MiB of writes, so its absence proves nothing. |
| Control | No queue, so silence can eject with the usual timeout. | One more system call on each side. |
| Stream, and control after 25 to 50 ms | Both. The same step asks the third replica if the second is silent. | The server must check the stream's id, so it needs 3.0.0. Chosen. |

The ejection does not use the rules of a blocked write. Those take an idle disk whose server answers polls for a stalled one after 500 ms, and a confirmation needs no disk.

## What reads cost

The target was 10%. [docs/quorum.md](../docs/quorum.md#cost) has the figures: small reads from a real disk meet it, while 128 KiB reads and deep queues on tmpfs miss it. All runs had three cores for four busy processes.

| Observation or attempt | Numbers |
| --- | --- |
| 128 KiB reads: the requests shorten the servers' waits, which fits their polling instead of sleeping. | CPU time per read rose from 50–66 and 27–38 µs on the two servers to 84–98 µs on each. The host's stayed at about 70 µs, but it was preempted 0.55 times per read instead of 0.1. |
| 4 KiB at depth 32 on tmpfs: CPU time barely changes. Each server's half of the queue waits for the other's, so the stages probably overlap less. | +30 to +37% latency for +5 to +10% CPU time |
| Tried: in a deep queue, send at most one request per half of the read latency. I expected it to halve the cost of large reads. | Disk: 13% to 10% at depth 32, and 10% to 12% for 128 KiB. tmpfs: 37% to 31%, and 31% to 37%. That is noise, so it was dropped. |
| No timer for a read that is confirmed in time | It saves one wake-up per read of a quiet volume. The runs were too noisy to show it: −1 to +24% CPU time before, 0 to +14% after. |
| Depth 1 on tmpfs is 15 to 22% faster in quorum mode. | Not explained. On the disk it is equal. |
| Default volumes, 4 KiB at depth 32, against the commit before this work; medians of 7 alternating rounds | 84,200 against 84,700 IOPS, and 7.6 against 7.5 µs of host CPU time |

### The wait, and not the request

A later series measured [variants](../experiments/quorum_read_variants/README.md), with 15 alternating rounds each on four cores of a busy machine. Each cell is the median increase of the latency, and the same variant
has differed by 19 points between two runs.

| Variant | 4 KiB at depth 32: tmpfs | The same, devices of 0.2 ms | 128 KiB at depth 8: tmpfs | The same, 0.2 ms |
| --- | --- | --- | --- | --- |
| **Shipped** | 40% | 17% | 8% | 12% |
| Send the requests, but do not wait for them (unsafe) | 8% | −7% | −3% | 5% |
| Ask both servers if the reads were split between them | 61% | 16% | 3% | 9% |
| No further request when the data has arrived first | 33% | 22% | 10% | 8% |

So cheaper requests cannot reach 10%. A deep queue is split between both servers, and each read then waits for the later of two busy threads instead of its own. That wait is the rule itself. A thread that only
confirms would shorten it, but would have to share each replica's fence with the disk's thread, and was not built.

Not tried: keeping confirmation requests out of the polling policy's statistics.

## A dead host

Quorum volumes may have a replica in their host's rack, so a lost rack can take both. The [suspension of an owner](owner-suspension.md) required every in-sync server to have lost it, and would have left them on one copy until a takeover.
In quorum mode, all but one suffice: without those and etcd, the owner answers nothing. That model now has the mode too. `server ok-to-stop` uses the same condition.

## A site's power loss

A skip trusts etcd, and after a restart of everything etcd's data may be [an old copy](recovery-states.md#a-copy-of-etcds-data-directories). With one server dead, the nodes cannot rule that out, so the operator
runs `controller confirm-etcd` once. `trust_etcd_after_restart` saves that command. It is off by default, because an old copy that nobody has declared can then cause stale reads.
`test_site_power_loss_with_a_dead_server_needs_at_most_one_command` runs both settings.

## Other features

| Feature | Why it needs no change |
| --- | --- |
| Resync of the skipped replica | The old host's unacknowledged writes are in that replica's own intent bitmap, which a resync compares. The old host clears it only for acknowledged writes. |
| `RecentWriteMerger` | It merges only the fenced replicas. With one left, a write that its disk has lost is the limit that the guarantees list. |
| Moves | A joining replica does not count as one of the two confirmations (`JoiningReplicaCountsAsInSync`), but a read waits for it while only one is in sync. |
| Standbys | A forwarded read goes through the owner's mirror, and so is confirmed. A handover is a clean grant. |
| Snapshots | A cut is confirmed only after every earlier write is acknowledged, and the controller accepts it only from the current generation. |

## Finds of an independent model tester

No record showed a wrong read. Two runs showed that an ejection which never takes effect could still bind a volume to the wrong server. The model missed both: it checked that a takeover can skip any one server of etcd's set, not how that set came about.

| Find | Cause | Fix |
| --- | --- | --- |
| A rack can send but not receive. Each takeover of a written two-replica volume waited for the server in that rack. | The host ejects the outside replica after 1 s, and its connection to the controller still delivers the report. Only the reply is lost. | The host needs an answer from a controller first. It asks when it prepares the ejection, so that the round trip overlaps the wait. |
| A host is cut off with a server, that server dies, and the host returns. No replica was in sync, although the other one had every acknowledged write. | The host retried its report until it succeeded. | It reports only while the survivor is open, and the controller ignores such a record in a detach. |

Both fixes only delay or drop a report, so they cannot cause a stale read. Not built: letting that host withdraw its ejection, so that it needs no new attach. A report with a lost reply may have reached etcd, so that needs a rule in the model.

The model now has both outages, and requires that etcd never lists the failed server alone. It excludes what no rule can prevent: a report that is already on its way. **Both fixes were incomplete**, since they applied only to
a serving owner. A daemon that restarted during the outage reported its attach's record without either condition, which the model finds in 8 and 9 steps, and two unit tests reproduced. Attaches now follow the same rules.

Blocked writes fill the 16 queue slots of an audit client before the successor writes, so a former owner got no reads that could be stale. Quorum volumes now get reads outside that queue. With the planted bug `read_is_not_confirmed`, five passes of `quorum_mass_takeover` then show 547 wrong sectors. Two passes with one-way partitions showed none.

`server declare-lost` called a quorum volume with a dead host uncertain. It now uses the condition of a skip, unless the owner runs and waits, since that attach may need the permission. The second find surfaced there: the first version said that no data was at risk, and the returning host then left the volume without a replica.
