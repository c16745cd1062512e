# Automatic moves

[The manual](../docs/automatic-moves.md) has the rules. This entry has the reasons.

## The problem

An independent model tester ran four cases against 2.0.1. All figures below are from local clusters on tmpfs, on three cores of a heavily loaded machine.

| Case | 2.0.1 | Now |
| --- | --- | --- |
| Three thin volumes of 400 MiB fill two of six disks of 1 GiB, at 8 MiB/s after a fast start | `ENOSPC` with disks at 100, 100, 0, 0, 0 and 0%. `rebalance` found no move. | No error, and no volume on one copy. Two runs. |
| The same with one filling disk | Volumes dropped to one copy | No error, and no volume on one copy. Two runs. |
| Four volumes with four reads each in flight share two of eight disks of 400 IOPS | 790 IOPS | 1,963, 2,327 and 2,356 IOPS after 40 s |
| A server freezes for 7 s of every 10 s, for 90 s, with `rebuild_delay=10s` | One copy for 82% of the time, and nothing moved | 32% and 33% of the time, and the server ends empty |
| Two empty servers' data ports are closed to hosts | A rebuild alternated between them for good | It tries each once, and ends on a third server after about 70 s |

## Where the history lives

Growth and overload are rates, so something has to remember the past.

| Option | Verdict |
| --- | --- |
| The leader takes differences of counters in the servers' records | Not built. `status`, placement and `rebalance` run on every controller, and would each need their own history. A new leader starts blind. 400 more counters add about 2 KB to a record that is written at each heartbeat. |
| The controller that receives a heartbeat updates averages in the record | Not built. It needs a timestamp in the record, so an idle server would write to etcd at each heartbeat. |
| The server reports a trend | Chosen. It has the counters and a monotonic clock. It lists only replicas that grow or load a hot disk, and rounds its figures, so an idle server's record stays unchanged. |

A volume's record holds the reason of each move and the targets that failed, so the planner needs to remember only the moves that it has started and does not see yet.
Outages are the exception: a server cannot report that it was down, so the leader counts them, and stores only its verdict.

## One planner

`MovePlan` is the fleet as it will be when all moves have ended. A cause is one entry of a table: its limits, and three functions that rank sources, replicas and targets.
`rebalance` uses the same plan, but keeps its own loop, since it equalizes where the others relieve. Repairs stay in their own planner: they must take any target, and must never wait for a limit or a pause.

A pass reads no volume unless some disk's record calls for a move. With 60,000 volumes on 7,200 disks, in a unit test on the loaded machine:

| Fleet | CPU time of a pass, with the monitor of servers |
| --- | --- |
| No disk needs a move | 2–5 ms |
| Half of the disks are full; 51 moves start | 100–172 ms |
| Every disk is full, and no move is possible | 101–194 ms |

The first version planned once a second. A fleet that is 80% full always has some disk over 85%, so that would have cost up to a fifth of a core. The interval now grows with the volumes, to 6 s.
A pass looks at the best 128 sources and 32 targets and as many random ones. Only the best would let a few hopeless disks starve all others.
`bench/fleet_scale.py` was not run with this change.

## Full disks

A threshold on allocated space alone is too late whenever the last 15% fill faster than one replica copies. So the threshold applies to a forecast.

**Wrong guess: a forecast over the time to copy a fifth of the disk.** That is long for an 8 TB disk with replicas of 500 GB. But in the model of rates, with three replicas of 400 GiB that each grow by 40 MiB/s on
a disk of 1 TiB, and copies at 100 MiB/s, the disk reached 102%: the replica grew while it was copied. With the time to copy the largest replica at its full size, the disk stays under 85%.

A long forecast makes each burst of writes look like a disaster. Two things bound that: a replica cannot grow beyond its size, and growth is averaged over a tenth of the forecast period.
What a resync allocates is left out, or each target would look like the next disk to fill.

The first version kept every target within `overcommit_ratio`. Then a cluster near that limit has free space and still fails writes, so the limit now yields to a disk that is expected to pass 95%.

**Wrong guess: placement's weight suits `rebalance` unchanged.** It divides provisioned space by `overcommit_ratio`, which is 10,000 in local clusters. `rebalance` then moved four volumes because they had written 2 MiB each.
The divisor is now at most 4.

## Hot disks

**Wrong guess: the server already knows that a disk is saturated.** The first version reused the test for a standing queue from the overload detection. It did not flag disks with eight reads outstanding for 20 ms each, and
the case stayed at 780 IOPS. That test is built to avoid false ejections. Comparing latency with the disk's best was rejected without a run: a rotating disk would always look slow beside its own cached writes.
The server now measures queue depth and latency of guest requests, which needs no model of the device. The price is that a device with a high constant latency also counts as hot. Its replicas still move only to a disk that answers twice as fast.

How long to wait? The target of 40 s needs about 10 s, and a burst of a minute must not start copies of an hour. No constant does both. The wait is therefore the duration of the copy itself, as in the ski rental problem.
In one run of 60 s of the reference burst, with 48 volumes of uneven load on 24 disks, two disks were reported as hot and nothing moved.

| Change | IOPS in the case above |
| --- | --- |
| None | 766–790 |
| Four moves | 1,552 |
| Also splitting short queues of reads | 1,963 to 2,356 |

With moves alone each volume got about 390 IOPS, the rate of one disk, although it had two. The host sent all reads to the replica with the lower median latency until eight were outstanding. It now adds the interval between replies for each
outstanding read, if that interval is at least 1 ms. In the simulator, one volume with four reads on two such disks had got 489 IOPS, and now gets over 680. The threshold keeps the path of fast disks as it was.
The 96 cases of the overload matrix with limited disks and reads meet their targets with and without the change. The grid of bursts was not compared.

A later run of that case got only 1,455 and 1,501 IOPS, below twice the initial 770. After one move each, the two disks were still busy all the time, but at 8 ms and three requests they were just under the thresholds.
Both thresholds are now halved once a busy replica has left, until the saturation ends. Halving them for every hot disk was rejected on paper: after one burst, ordinary load would keep a
rotating disk hot, and in time start large copies.

## Oscillation

Each rule leaves its target clearly better than the source was, and outside the other rules' triggers where it has the choice. `ModeledFleet` runs the shipped meter and planner on rates.
With 48 volumes on 8 disks whose guests change at random every hour for 12 hours, three seeds made 25 to 32 moves, and no disk passed 89%. Six hours after the last change the moves had ended, and 30 more hours started none.

## Flapping and unreachable servers

Counting outages alone would empty a server after a few reboots, and summing their time alone would miss frequent short freezes, each of which ejects replicas. The rule needs both, and scales with `rebuild_delay`, which already says how much
absence the operator accepts. The verdict is per disk, so one bad disk does not move 400 replicas.

A host's stuck resync to a server that reports no fault is the only evidence that a data port is closed. One host's word marks the server for that volume only. Half of the server's hosts mark it for all.
Both marks are preferences, since a second copy on a doubtful server is better than none.

## An independent model tester's runs

Five guests filled 700 MiB on two disks of 430 MiB beside three empty ones, while a controller, a host or a server was killed or frozen every 6 s. In three of three runs no write failed, every block read back,
and four or five moves were made. A resize, an attach and a deletion during the automatic move of a detached volume worked. Two finds:

- A move whose copy had not started showed "0 B remaining". It now shows its source's allocated space.
- A disk that is not overcommitted is left at 97% and raises `DISK_FULL`, beside disks at 32%. No write can fail there, so that stays until snapshots make it matter.

## Moves in the mass freeze

`bench/mass_freeze.py --data-directory /var/tmp --freeze-seconds 15 --steady-seconds 5 --peer-servers 8` puts 216 disk files on one virtual disk. Three runs alternated with 2.0.1:

| Build | Longest wait, s | From the thaw until healthy, s |
| --- | --- | --- |
| 2.0.1 | 0.96; 1.71; **15.3**, with two good replicas ejected | 11.9; 11.6; 12.3 |
| 9e92b03 | no result; 0.56; no result | not within 57 s, while the hypervisor withheld 319 CPU seconds; 10.6; about 12 |

The third run of the new code hung in its last step, which kills the peers and reads from the thawed server alone. Six more runs of the new code, with its events printed, showed why. Three made no move, and waited 0.53, 0.54 and 1.32 s.
The other three moved at least 2, 5 and 7 replicas off "overloaded" disks, some of them off that server, and hung in the same step. They were also the three with the slowest resyncs.

Two causes are likely, and neither is tested. The time during a freeze and a resync counts as hot, so a move can start as soon as the repair ends. And an idle file of the same device has no queue, so it seems to answer twice as fast.
The benchmark now fails on any move instead of hanging. [Both causes are now excluded](device-model.md#hot-disks).

## Not done

- A host that cannot reach a server teaches only the affected volume. Its other volumes may each try that server once.
- A new server with a closed port is found only after a volume has been placed on it and attached.
- The planner never swaps two replicas, and takes a hot disk's capacity for that of its target.
- Snapshots must enter three places: the size that bounds a replica's growth in `TrendMeter`, the provisioned space that says whether a disk can fill, and the allocated space that a replica reports.
