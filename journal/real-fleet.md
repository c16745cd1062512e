# The fleet on real machines

**Problem.** One machine cannot show what 240,000 TLS connections, a real network and uneven machines do to the detector and the
control plane. `bench/multi_machine.py` ran the real daemons on 8 to 553 machines. [docs/fleet-performance.md](../docs/fleet-performance.md)
has the method and the current figures.

| Run | Finding | Change |
| --- | --- | --- |
| 11 machines, 20,000 IOPS per host machine | The machines' tunnel saturated one core and dropped 15% of packets. 4,300 ejections, waits of a minute, no wrong read. | Sparse polls, and silence scaled by recent latency (`stall-detector.md`). Later runs use smaller machines and 8,000 IOPS each. |
| 25 machines | At 80,000 IOPS, waits of 0.8 s, and 1.7 s with a frozen server. No false ejection in the timed steps. Five at the request deadline, about when the first machines began their read-back. | A common start time, and a pause before the read-back. |
| 113 machines | 36 ejections before any fault; 13 on one server. | None yet. |
| 553 machines | 646 "no progress" ejections without a fault, in clusters: 73 on one server within 0.7 s. | Silence now gets at least 1 s. |

**Wrong guess.** Scaling the silence timeout by recent latency was expected to cover overload. It covers congestion, which builds up. It
does not cover a machine that was fast and then stops for over 500 ms, which is how we read the clusters: the machines were
virtual and showed 8–14% stolen CPU time. We did not trace a pause on a server itself.

| Silence timeout | A paused or partitioned server costs | A 900 ms pause |
| --- | --- | --- |
| `stall_timeout` | 0.5 s | ejects |
| **1 s, the definition of a healthy replica** | 1.0 s | does not |

A second run on 113 other machines, with 1 s, had no ejection up to 300,000 IOPS, against 19 before, and none for lack of progress at any
rate. At 400,000 it had 101 for waits over 1 s, against 47 of all kinds before, and its slowest machine fell further behind (24 s against
8.5 s). One run each cannot separate the code from the machines.

Frozen disks and a killed server still cost 0.5 s, since polls or refused connections confirm them.

**Attaching.** Through 120,000 command-line calls, each with its own TLS handshake, 57,528 volumes were attached when the script's 330 s
limit ended it. The rest followed in a second call. We took no profile of that phase. A later one on one machine
(`control-plane-scale.md`) led to batched etcd transactions and to one `volume provision` per host, 4,000 commands in all. With
both, 4,000 real hosts and 300 servers on 113 machines had 60,000 healthy volumes after 118 s. We did not time the two changes apart here.
Each control machine spent about two cores on its controller, one on etcd and one on the tunnel.

## The first design of batching does not remove the backlog

**Wrong guess.** [Event batching](event-batching.md) cut the CPU time per request by a tenth on one overloaded machine, so it was expected to
remove the backlogs at 8,000 IOPS per host machine. We ran the daemons from before it (a4057af) and after it (90d7f6b) alternately on 113 machines,
with the same data and the same generator: 20 s at 300,000 IOPS, 30 s at 400,000, and 20 s more with a server frozen.

| At 400,000 IOPS | Old 1 | New 1 | Old 2 | New 2 | Old 3 | New 3 |
| --- | --- | --- | --- | --- | --- | --- |
| Longest wait, s | 24 | 25 | 13 | 6.4 | 7.4 | 9.5 |
| Machines over 2 s | 3 | 4 | 3 | 2 | 3 | 2 |
| Ejections at the request deadline | 42 | 49 | 21 | 14 | 12 | 10 |
| Ejections for sustained latency | 1 | 1 | 2 | 2 | 0 | 2 |
| Before the freeze, median machine: p50, ms | 21.0 | 18.2 | 18.9 | 16.3 | 17.7 | 16.7 |
| Cores of its 16 hosts | 1.20 | 1.16 | 1.18 | 1.16 | 1.17 | 1.16 |
| Cores of a server | 0.71 | 0.64 | 0.66 | 0.65 | 0.65 | 0.63 |
| Stolen cores, median host machine | 0.22 | 0.21 | 0.21 | 0.20 | 0.21 | 0.21 |
| Stolen cores, machine with the longest wait | 0.55 | 0.78 | 0.54 | 0.48 | 0.48 | 0.54 |

The new code saves 1–3% of the hosts' CPU time, and the backlog varies more between runs than between versions. Probably batching seldom starts: a
host has 500 IOPS over several threads, so few events fall into one interval. We did not count batches. At 300,000 IOPS neither version ejected or
exceeded 0.9 s. Every restart, in both directions, returned to 12,000 healthy volumes within 35 s, and a final read-back of 50 GB was correct.

**The network path limits the slowest machines.** They are those with the most stolen time, and which they are changes between runs.

| Candidate | Evidence on those machines, with the new code |
| --- | --- |
| Host threads | The busiest daemon used 10–15% of a core. |
| Generator | 0.4–0.5 cores over two threads. It ran up to 1.6 s late in the run with waits of 25 s. |
| Stolen time | 0.5–0.8 of 4 cores, against 0.2 on the median machine. The tunnel and its kernel work took 1.2 more, and 0.3–0.6 were idle. |
| **Tunnel** | `ss -ti` showed the busiest data connections with a full congestion window of 9–23 segments, up to 2.3 MB unsent, round trips of 85–440 ms against a minimum of 2 ms, and typically 1–4% of bytes resent. The tunnel's own busiest connections had waited for their receive window for half of their sending time. |

The worst machine completed about 7,700 of its 8,000 IOPS, with a median of 161 ms, so the long waits fall on a few volumes. 135 of the 156
ejections were by hosts on a machine that exceeded 2 s. Each server has its own tunnel connection, so one replica can be over a second late while the
other keeps up, and a host cannot tell that from a slow server. We changed nothing. A network without tunnels remains untested.

With that code the bound held at 350,000 IOPS (1.1 s, one run), and at 400,000 a frozen server gave 22 s, 1.6 s and 9.4 s.

## The first load on new machines

The warm-up went from idle to 250,000 IOPS on empty volumes. The two servers with the most ejections had no idle time for 8–12 s and 18–26 MB unread in their
sockets. Waits reached 6.8 s, and 2,322 replicas were ejected: 1,123 for lack of progress, 1,187 at the deadline and 12 for sustained latency.

| 250,000 IOPS on empty disks, one run each | Cores of the median server | Longest wait | Ejections |
| --- | --- | --- | --- |
| New code, newly started machines | 0.90 | 6.8 s | 2,322 |
| Old code, the same machines 25 minutes later | 0.61 | 4.8 s, on one machine with 27% stolen time | 12 |
| New code, after that | 0.60 | 1.0 s | 0 |

So empty volumes alone do not cause it. We suspected the hypervisor's cost of backing pages on first use, and tested that on 113 other machines with
cd1c51f, whose servers have a smaller heap. The failure returned: 1,973 ejections (886 for lack of progress, 1,051 at the deadline, 36 for sustained latency), and
41 machines over 2 s. Two host machines, A and B below, had 1.8 of their 4 cores stolen, and waited 33 s and 8.7 s. The other 48 waited up to 4.5 s.

**Control without daemons.** Before they started, each server machine wrote 256 MiB to tmpfs, deleted it and wrote it again. The first pass ran at 217 MiB/s
(166–325) and the second at 1,515 (1,093–2,506). The guest accounts the difference as the writer's own CPU time, not as stolen time. The third of the servers
with the slowest first pass then had 886 ejections, the middle third 848 and the fastest 239.

**Intervention.** 23 minutes later we emptied all disks and repeated the load. Half of the servers deleted their old files. The other half kept them and
held 2 GiB more, so that their new pages had never been used. Figures are for the first 6 s: medians from `/proc`, and means from `perf record -a -g`.

| Server machine, 3 cores | First load, all 60 | Repeat, 30 on new memory | Repeat, 30 on reused memory |
| --- | --- | --- | --- |
| Growth of tmpfs; of anonymous memory, MiB/s | 135; 13 | 131; 14 | 134; 9 |
| Page faults of the daemon per second | 3,500 | 4,400 | 3,500 |
| Cores of the daemon | 1.29 | 1.23 | 0.65 |
| Cores in tmpfs | 1.03 | 0.99 | 0.17 |
| Of those, in `post_alloc_hook`, which clears a new page | 0.74 | 0.73 | under 0.03 |
| Cores in page faults | 0.15 | 0.12 | 0.02 |
| System; stolen; idle cores | 1.86; 0.45; 0.13 | 1.79; 0.43; 0.28 | 1.35; 0.16; 0.86 |
| Ejections in 25 s by the 48 host machines | 1,687 | 1,022 | 0 |
| Ejections by A and B | 286 | 60 | 83, all by B |

That confirms the cause. The repeat's longest wait was 7.2 s on the 48 machines and 22 s on B.

**Wrong guess.** The smaller heap was expected to help. Nine tenths of the new pages are the contents of the tmpfs disks, which real disks would not keep in memory.
Prioritizing polls would not help either: they have their own connection, and the writes themselves took over 1 s. We changed neither the product nor the
benchmark, since [preallocation was withdrawn](event-batching.md#the-benchmark-changes-were-the-wrong-remedy) as weakening another benchmark.

## The newer code shortens the backlog

Between those two loads, cd1c51f ran twice through 6,000, 7,000 and 8,000 IOPS per host machine, each followed by 12 s with a frozen server and, after the first two, 25 s at 1,000.
In the first run A and B lost 1.5–2.1 cores throughout, and never caught up: waits of 139 s and 74 s. A's busiest connections had round trips of 0.7–1.2 s and
3 MB queued, and its generator's backlog took 0.8 cores. B showed 18–28% stolen time even without load. The second run left both out, because they were still draining, so
its freezes may have lengthened A's waits.

Then the daemons from before [the second design of batching](event-batching.md#the-benchmark-changes-were-the-wrong-remedy) (20c500e) alternated with cd1c51f, on the same
data and with the same generator: 15 s at 6,000, 15 s at 7,000 and 25 s at 8,000. A had recovered to 0.2–0.6 stolen cores. B missed two runs while it drained, so it has its own row.

| 49 machines | Old 1 | New 1 | Old 2 | New 2 | Old 3 | New 3 |
| --- | --- | --- | --- | --- | --- | --- |
| 6,000 IOPS: longest wait, s; ejections | 1.8; 3 | 0.6; 0 | 0.7; 0 | 0.7; 0 | 1.0; 0 | 1.1; 0 |
| 7,000 IOPS | 3.0; 21 | 1.1; 0 | 1.5; 0 | 2.0; 3 | 1.7; 1 | 1.3; 0 |
| 8,000 IOPS | 12.0; 37 | 3.5; 6 | 12.5; 30 | 1.9; 2 | 4.6; 15 | 4.3; 5 |
| At 8,000: machines over 2 s | 4 | 1 | 2 | 0 | 3 | 1 |
| Median machine's p99, ms | 99 | 90 | 94 | 85 | 92 | 87 |
| Cores of its 16 hosts | 1.25 | 1.21 | 1.24 | 1.22 | 1.24 | 1.21 |
| Cores of a server | 0.67 | 0.66 | 0.67 | 0.66 | 0.67 | 0.66 |
| Resident memory of a server, MiB | 338 | 181 | 339 | 180 | 338 | 180 |
| B, whole run: longest wait, s; ejections | 79; 339 | | 36; 198 | 74; 384 | | 59; 369 |

At 8,000 IOPS the new code had shorter waits and a third or less of the ejections in each pair, for only 2–3% less CPU time on the hosts. The versions differ by
more than batching, and we did not separate the changes. Neither helps a machine that lacks 40% of its CPU time. Every restart returned to 12,000 healthy volumes within 35 s.

## Were the ejected replicas healthy?

An ejection's message gives the wait on the host's own clock, which would also count a write that the host had not sent or a reply that it had not read. So the cd1c51f
hosts ran with [a patch](../experiments/ejection_trace/README.md) that logs the socket's state. These are their ejections outside the freezes:

| Ejections | Evidence | Over 1 s? |
| --- | --- | --- |
| 5,366 | The kernel had accepted a write at least 1 s before the socket was last seen without its reply. | yes |
| 19 | The write was over 1 s old, and had waited behind a full socket. | yes, in the network |
| 9 | The write had been in the kernel for over 1 s, and the socket had unread bytes. The loop reads before it runs timers, so they arrived in that iteration. | yes, by inference |
| 2 | Sustained latency. The last write had 985 and 998 ms, but TCP's round trip was 1.3–1.5 s. | yes |
| 1 | Silence. The write was 1,003 ms old, of which 997 in the kernel. | **unknown** |

One more, during a restart, was of a replica that did not answer at attach, which the guarantees list as an exception. The 20c500e hosts had no trace.

**The host's own delay.** The silence timeout started at a write's `submit_time`, which is the start of the loop iteration, but the write leaves at that iteration's end. In 1,415 such
ejections the difference had a median of 0 ms and a maximum of 44 ms. `RunningClock` discounts only what exceeds about 70 ms: its 50 ms wake-up and its 20 ms tolerance. So a starved
host could eject a replica that answered neither writes nor polls for 930–1,000 ms.

| Option (only the last was built) | Against |
| --- | --- |
| Always add 70 ms | It lengthens every wait for a silent server, on which the 2 s budgets with two silent replicas depend. |
| Stop the clock during each iteration | On a busy loop, no timeout would ever end. |
| Stamp each request again at the flush | One more task per write. |
| **Add the loop's longest recent iteration, up to 70 ms** | One more clock read per iteration. A host that is not starved adds microseconds. |

The first version extended only the 1 s timeouts, and did so during an attach too. A review showed that `stall_timeout` had the same gap, and that 70 ms more broke the 2 s in
two restart cases. The delay now moves the start of every timeout of a serving mirror, and none of an attach. `BoundedWaitTest` runs with the longest delay.

## Three small sizes at acb987a

The large runs predate that fix and later changes, so acb987a ran once each on 3 + 4, 6 + 7 and 11 + 13 host and server machines, without the trace patch. Each size
was a new cluster with empty disks, on the previous size's machines plus new ones. So 4 of 4, 3 of 7 and 6 of 13 servers began on never-used memory.

The steps were `5000x25 0x15 6000x20 8000x25 8000x12 8000x30 0x4` with `--read-back`. `fault freeze server1 --duration 12s` covered the fifth. The generators also
wrote `--history-file`, from which the percentiles are pooled over all machines by due time, in buckets of 1% and 0.25 s. The resync lasts from the thaw to the last rejoin.
[The next section](#the-same-sizes-at-88774b5) has each step.

| | 8 machines | 14 machines | 25 machines |
| --- | --- | --- | --- |
| Requests, millions; read-back, GB | 2.3; 3.1 | 4.7; 6.3 | 8.6; 11.5 |
| Wrong reads, errors, unanswered requests | 0 | 0 | 0 |
| At 8,000 IOPS: p99 of the best and the worst machine, ms | 55, 74 | 33, 77 | 57, 119 |
| Stolen cores then, median and maximum: host machines | 0.30, 0.34 | 0.14, 0.38 | 0.20, 0.36 |
| Server machines | 0.06, 0.14 | 0.22, 0.34 | 0.26, 0.34 |
| Replicas ejected from the frozen server; the last one, s after the freeze | 360; 1.8 | 418; 1.3 | 384; 1.6 |
| Rejoin after the thaw, median and last, s | 2.8, 8.8 | 3.1, 9.5 | 2.9, 8.9 |
| p99 before the freeze, in the resync and after it, ms | 67, 97, 56 | 51, 47, 48 | 89, 74, 72 |
| Resync over before, all machines | **1.43** | 0.91 | 0.84 |
| The same per machine | 0.84–2.23 | 0.73–1.19 | 0.64–1.16 |

The ratios below 1 are drift: on 25 machines the p99 stayed as low after the resync, and the ratio to that period is 1.04. The tunnels' tens of milliseconds would also hide the
0.3–0.5 ms that a resync adds on one machine. On 8 machines half of the volumes resync, so each host machine copies three times as many replicas as on 25, and its idle time
fell from 0.9 to 0.6 cores. That probably explains the 1.43. We did not profile it.

**The first load failed again, on 25 machines.** Figures are for its first 6 s, in which tmpfs grew by 123–154 MiB/s on every server.

| Server machines, 3 cores | System cores | Stolen cores | Idle cores | Ejections |
| --- | --- | --- | --- | --- |
| 7 reused | 1.23–1.43 | 0.03–0.28 | 0.65–1.05 | 0 |
| 3 new | 1.80–1.89 | 0.22–0.35 | 0.23–0.55 | 0 |
| The other 3 new | 1.79–2.04 | 0.39–0.51 | 0.03–0.12 | 173, 36, 3 |

That matches [the cost of never-used memory](#the-first-load-on-new-machines), though we took no profile this time. The ejections came 1.5–6.8 s into the load, and
all had rejoined at 8.5 s. No request that was due after 8 s waited over 0.45 s in that step.

| Ejections | The host's evidence |
| --- | --- |
| 154 | No disk progress, and a write had waited at least 1,001 ms that the other server had stored |
| 56 | Progress, but a write waited until the request deadline, 1.7 s |
| 2 | Most writes took over 1 s, for 3.5 and 4.5 s |

Four host machines exceeded 2 s: 4.7, 2.9, 2.9 and 2.03 s. Each of the first three has an ejection of about that length on a volume with both replicas on the three saturated
servers, so probably neither replica was healthy. We kept no latencies per volume to confirm it, and did not explain the fourth. The smaller sizes ejected nothing on their
new servers, but their first loads had a p99 of 3.5 and 4.1 times that of the next, higher step.

## The same sizes at 88774b5

Since acb987a, hosts and servers batch more when they wait for a CPU, and the generator is cheaper. We repeated each size once with the same steps, in the order 25, 8, 14.
There were three differences:

- Every machine was newly started, so all 24 servers began on never-used memory, against 13 before.
- On 8 machines the three steps at 8,000 IOPS ran three times, with `server1`, `server2` and `server3` frozen in turn.
- We kept latencies per volume, and sampled the servers' per-thread scheduler statistics every second.

The machines differ too, so one run each cannot separate the code from them. Cells are p50 / p99 / longest wait in ms.

| Machines | Step, IOPS per host machine | acb987a | 88774b5 |
| --- | --- | --- | --- |
| 8 | First load, 5,000 | 6 / 95 / 666 | 6 / 85 / 619 |
| | 6,000 | 5 / 27 / 165 | 6 / 23 / 109 |
| | 8,000 | 10 / 67 / 395 | 7 / 33 / 419; 8 / 34 / 339; 7 / 33 / 320 |
| | Frozen | 11 / 455 / 981 | 5 / 262 / 697; 8 / 230 / 721; 6 / 230 / 782 |
| | Resync | 17 / 97 / 349 | 10 / 67 / 252; 9 / 40 / 192; 11 / 50 / 340 |
| 14 | First load, 5,000 | 4 / 143 / 821 | 6 / 1,130 / **2,892**, with 360 ejections |
| | 6,000 | 6 / 35 / 167 | 5 / 45 / 332 |
| | 8,000 | 9 / 51 / 267 | 10 / 82 / 532 |
| | Frozen | 9 / 107 / 696 | 10 / 129 / 638 |
| | Resync | 10 / 47 / 171 | 13 / 87 / 454 |
| 25 | First load, 5,000 | 7 / 781 / **4,669**, with 212 ejections | 8 / 665 / **2,847**, with 101 ejections |
| | 6,000 | 8 / 56 / 809 | 6 / 51 / 607 |
| | 8,000 | 14 / 89 / 748 | 13 / 93 / 1,286 |
| | Frozen | 13 / 92 / 700 | 12 / 79 / 1,208 |
| | Resync | 13 / 74 / 347 | 13 / 78 / 592 |

Both commits completed the offered load in every step, and no other step ejected a replica without a fault. The 1,286 ms was a write that was due just before the freeze and
waited for its ejection. The longest wait of that step without the freeze was 1,212 ms.

| 88774b5 | 8 machines | 14 machines | 25 machines |
| --- | --- | --- | --- |
| Requests, millions; read-back, GB | 5.6; 3.2 | 4.7; 6.3 | 8.6; 11.5 |
| Wrong reads, errors, unanswered requests | 0 | 0 | 0 |
| At 8,000 IOPS: p99 of the best and the worst machine, ms | 21, 51 | 62, 117 | 39, 428 |
| Stolen cores then, median and maximum: host machines | 0.17–0.25, 0.44 | 0.15, 0.37 | 0.21, 0.39 |
| Server machines | 0.07–0.09, 0.38 | 0.19, 0.35 | 0.18, 0.31 |
| Replicas ejected from the frozen server; the last one, s after the freeze | 355–367; 1.3–1.4 | 413; 1.3 | 398; 1.6 |
| Rejoin after the thaw, median and last, s | 2.7, 8.4–8.7 | 3.2, 9.4 | 3.0, **17.2** |
| p99 after the resync, ms | 33, 28, 32 | 55 | 63 |

### More batching does not save the first load

Figures are for its first 6 s, on the 24 servers of all three sizes. Each has 24 disk threads.

| Server machines, 3 cores | Idle cores | Stolen cores | Cores of the daemon | The same later, at 6,000 IOPS | Disk threads waiting for a CPU, mean | Ejections |
| --- | --- | --- | --- | --- | --- | --- |
| 2 on 14 machines, 1 on 25 | 0.00–0.05 | 0.43–0.48 | 1.41–1.47 | 0.77–0.90 | 19–20 | 249, 111, 94 |
| 2 on 25 machines | 0.17, 0.28 | 0.35–0.39 | 1.28–1.31 | 0.72–0.77 | 13–14 | 1, 6 |
| The other 19 | 0.11–0.85 | 0.06–0.43 | 1.09–1.38 | 0.53–0.77 | 3–13 | 0 |

A daemon needed 1.6–2.1 times the CPU time of the later, higher step, nearly all of it in the disk threads, while tmpfs grew by 99–156 MiB/s. That matches
[the cost of never-used memory](#the-first-load-on-new-machines), which is per page, so batching cannot reduce it. We took no profile. The three worst servers were also
among those that lost the most to the hypervisor. The servers of the 8 machines lost at most 0.24 cores, and kept 0.47–0.85 idle.

| | 14 machines | 25 machines |
| --- | --- | --- |
| Ejections: no progress; request deadline; sustained latency | 173; 186; 1 | 78; 23; 0 |
| The last ejection; the last rejoin, s into the load | 6.9; 12.0 | 6.3; 8.8 |
| Host machines; volumes with a wait over 2 s | 5 of 6; 11 | 1 of 11; 1 |
| Those volumes with both replicas on servers that had ejections | 10 | 1 |

Every ejection but the one for sustained latency names a write that had waited at least 1,001 ms. The generator sent those volumes' slowest requests within 6 ms of their due time.

The latencies per volume support the earlier guess that neither replica was healthy. The remaining volume waited 2.3 s, with its survivor on the server that had 0.11 idle cores.
Its ejection came at 2.28 s instead of 1.7 s, and the detector postpones one only while the survivor also takes over 1 s. That is an inference, since the hosts had no trace.

### The resync loads the host machines

| 8 machines, per cycle | First | Second | Third |
| --- | --- | --- | --- |
| p99 before the freeze; in the resync, ms | 32.5; 67.4 | 33.8; 40.0 | 32.8; 50.4 |
| Ratio | **2.07** | 1.18 | **1.54** |
| The same per machine | 1.39–2.46 | 1.02–1.41 | 1.32–2.00 |
| p99 in the resync of volumes with; without a replica on the target, ms, in buckets of 10% | 67; 67 | 37; 40 | 49; 49 |
| Copied, MB | 577 | 536 | 518 |
| Fewest idle cores in the resync: host machine; server | 0.70; 0.96 | 0.91; 0.87 | 0.70; 0.90 |
| Stolen cores, mean of the host machines: before; in the resync | 0.20; 0.25 | 0.22; 0.23 | 0.26; 0.30 |

The ratio is worse than the earlier 1.43 in two cycles, although the p99 itself is lower in all three (97 ms then). Volumes that do not use the target suffer equally, and
the servers lose little idle time, so the delay is probably on the host machines or in their tunnels. Each receives 54 MB/s instead of 33 and sends 137 instead of 116. That is
28% more traffic, and the 33% from 6,000 to 8,000 IOPS likewise raised the p99 1.4 times. Only servers limit background traffic, and here three host machines carry all of it.
We built no limit per host.

The measure is noisy: fifteen windows of 9 s without a resync had a p99 of 25–46 ms, or 0.7–1.4 times the baseline. On 14 machines the ratio was 1.05 to the period before and
**1.58** to the period after. On 25 it was 0.84 and 1.25, over all 17.2 s.

### One slow resync

On 25 machines, the last but one replica rejoined after 11.0 s. The last copied 24 MB and took 17.2 s, while three larger ones on other machines took 7.3–10.7 s. It belonged
to the busiest volume of the machine with the most stolen time (0.41 cores), whose p50 and p99 were 20 and 143 ms. The other resyncs on its disk had ended after 6.0 s, and it was not
interrupted. From 10 s until its rejoin that machine received about 3 MB/s more than afterwards, so the copy ran, but slowly. A resync keeps at most 64 copies or 1 MiB in flight,
and each copy takes two round trips, so that machine's latency probably limited it. We did not time the copies. On one machine with 50 ms disks, 30 MiB took
8.7, 6.4 and 6.5 s, and with 128 copies 6.1, 4.4 and 6.1 s. The 1 MiB then limits it, which the guarantees name, so the window stayed.

The target of `bench/resync_storm.py`, 5 s plus 1.5 times the time of the distinct blocks at the limit, is roughly 9–10 s for these runs. That is an estimate from the
copied bytes, as we did not count distinct blocks. The 25 machines missed it even without that volume, and the 14 were at it.

## Runs on tmpfs

[`bench/multi_machine.py`](../bench/README.md#several-machines) ran on virtual machines: three with 8 cores for etcd and the
controllers, one with 3 cores per server, and one with 4 cores per 16 hosts and their load generator. Each server has 24 disks on
tmpfs, and each host 15 volumes of 50–500 GiB. TLS is on and every read is checked. Traffic passes through user-space tunnels that
take about one core of each machine, and processor speeds differ by up to a factor of two.

**No run had a wrong read or an I/O error**. Those with 800 hosts served 213 million requests and a read-back of 53 GB. All volumes healed unaided.

### 8, 14 and 25 machines

One run per size at commit 88774b5, on newly started machines, with one 4-core control machine. Steps last 12–30 s. The rates are offered loads, not
maxima. Latencies cover every request of every machine. On 8 machines, three servers were frozen in turn, and lists have one figure per cycle.

| Machines: hosts / servers / volumes | Step, IOPS per host machine | Completed IOPS | p50, ms | p99, ms | Longest wait, ms | Ejections without a fault |
| --- | --- | --- | --- | --- | --- | --- |
| 8: 48 / 4 / 720 | First load, 5,000 | 14,900 | 6 | 85 | 619 | 0 |
| | 6,000 | 18,000 | 6 | 23 | 109 | 0 |
| | 8,000 | 24,000 | 7, 8, 7 | 33, 34, 33 | 419, 339, 320 | 0 |
| | 8,000, a server frozen | 24,000 | 5, 8, 6 | 262, 230, 230 | 697, 721, 782 | 0 |
| | 8,000, its resync (8.7, 8.6, 8.4 s) | 24,000 | 10, 9, 11 | 67, 40, 50 | 252, 192, 340 | 0 |
| 14: 96 / 7 / 1,440 | First load, 5,000 | 29,900 | 6 | 1,130 | **2,892** | **360** |
| | 6,000 | 36,100 | 5 | 45 | 332 | 0 |
| | 8,000 | 48,000 | 10 | 82 | 532 | 0 |
| | 8,000, a server frozen | 48,000 | 10 | 129 | 638 | 0 |
| | 8,000, its resync (9.4 s) | 48,200 | 13 | 87 | 454 | 0 |
| 25: 176 / 13 / 2,640 | First load, 5,000 | 54,700 | 8 | 665 | **2,847** | **101** |
| | 6,000 | 66,100 | 6 | 51 | 607 | 0 |
| | 8,000 | 88,000 | 13 | 93 | 1,286 | 0 |
| | 8,000, a server frozen | 88,100 | 12 | 79 | 1,208 | 0 |
| | 8,000, its resync (**17.2 s**) | 88,300 | 13 | 78 | 592 | 0 |

**The first load missed the 2 s bound on 14 and 25 machines**, for 11 volumes and for one. As on 113 machines below, the servers ran short of CPU time while
their tmpfs disks grew into never-used memory. Each of those volumes had both replicas on such servers. All ejections came within 7 s, for writes
that took over 1 s, and 454 of the 461 were on the three servers with at most 0.05 idle cores. After the first load no wait exceeded 1.3 s at any size.

| Guest p99 in the resync; the target is 1.25 | 8 machines | 14 machines | 25 machines |
| --- | --- | --- | --- |
| Over the p99 before the freeze | **2.07**, 1.18, **1.54** | 1.05 | 0.84 |
| Over the p99 afterwards | **2.07**, **1.42**, **1.57** | **1.58** | 1.25 |
| Volumes with a replica on the frozen server | 49–51% | 29% | 15% |

**The resync misses its p99 target on the smaller sizes.** Copies pass through the hosts, and only servers limit their rate. On 8 machines they add 28% to each host
machine's traffic, and volumes that do not resync slow down as much as those that do.

**One resync on 25 machines took 17.2 s**, and the other 397 at most 11.0 s, against a target of about 10 s. It was of the busiest volume on the host machine with the most
stolen CPU time and the slowest requests.

The hypervisor withheld up to 0.75 cores of a host machine and 0.4 of a server per step. The runs served 18.9 million requests, including a read-back of 21 GB.
The [journal](real-fleet.md#the-same-sizes-at-88774b5) has the evidence for each cause.

### 113 machines

800 hosts, 60 servers and 12,000 volumes, at commit cd1c51f with [a trace of each ejection](../experiments/ejection_trace/README.md). Steps
last 12–30 s. Lists have one figure per run, and ranges span the runs. The table covers 48 of the 50 host machines; the two slowest follow it.

| IOPS per host machine | Frozen server | Median machine: p50 / p99 / longest, ms | Longest wait, s | Machines over 2 s | Ejections without a fault |
| --- | --- | --- | --- | --- | --- |
| 6,000 | no | 9–10 / 40–52 / 165–305 | 1.0, 0.4, 0.6, 0.7, 1.1 | 0, 0, 0, 0, 0 | 0, 0, 0, 0, 0 |
| | yes | 8–10 / 45–60 / 531–534 | 0.6, 0.6 | 0, 0 | 0, 0 |
| 7,000 | no | 12–16 / 56–74 / 194–310 | **2.1**, 1.1, 1.1, 0.6, 1.3 | 2, 0, 0, 0, 0 | 45, 0, 0, 0, 0 |
| | yes | 11–16 / 57–109 / 578–661 | 1.7, 1.1 | 0, 0 | 5, 0 |
| 8,000 | no | 20–22 / 85–96 / 328–793 | **7.1**, 1.7, 1.7, 1.9, 1.8 | 1, 0, 0, 0, 0 | 48, 1, 2, 1, 2 |
| | yes | 18–23 / 75–92 / 571–720 | **2.6**, 0.7 | 1, 0 | 3, 0 |

| Slowest machines | Stolen cores, of 4 (median machine: 0.1–0.2) | Longest wait of a run, s | Ejections without a fault |
| --- | --- | --- | --- |
| One, in the three runs that loaded it | 1.6–2.0 | **74, 74, 59**; behind from 6,000 IOPS | 652, 384, 369 |
| The other, in the first run | 1.5–2.1 | **139**; behind from 6,000 IOPS | 639 |
| The same in the last three runs | 0.2–0.5 | **3.5**, 2.0, **4.3**; over 2 s only at 8,000 IOPS | 4, 4, 3 |

**No run with all 50 machines kept the 2 s bound.** The other 48 kept it in every run at 6,000 IOPS each, and in four of five at 8,000 (385,000 in all).
On each machine that missed it, the hypervisor withheld at least 10% of the CPU time. Such a machine's tunnel falls behind, with round trips of up to
1.2 s where sampled, so no replica is healthy as seen from there.

**The first load on newly started machines also misses the bound.** At 5,000 IOPS per host machine, the same 48 waited up to 4.5 s and ejected 1,687
replicas, nearly all within 7 s. The tmpfs disks grow by 135 MiB/s per server, and these virtual machines provide never-used memory at 217 MiB/s per
core, against 1,515 for reused memory. With both kinds in one run, the 30 servers on new memory had 1,022 ejections and the other 30 had none.

Of 5,397 traced ejections without a fault, 5,396 were of a replica that took over 1 s, network included, as the [guarantees](../docs/guarantees.md) allow.
One had only 997 ms, because cd1c51f counted the host's own delay in sending. The current code excludes that delay ([journal](real-fleet.md#were-the-ejected-replicas-healthy)).

On older code (90d7f6b), 113 machines also ran 4,000 hosts, 300 servers and 60,000 volumes at 150,000 IOPS, twice. The longest wait was 0.5 s,
or 0.6 s with a frozen server, and no other replica was ejected.

### 553 machines

This ran once, on older code: before [event batching](event-batching.md), and with a silence timeout of 0.5 s instead of 1 s.
646 of its ejections were for lack of progress ([journal](real-fleet.md)).

| Hosts / servers / volumes | IOPS | Frozen server | Median machine: p50 / p99 / longest, ms | Longest wait, s | Machines over 2 s, of 250 | Ejections without a fault |
| --- | --- | --- | --- | --- | --- | --- |
| 4,000 / 300 / 60,000 | 500,000 | no | 4 / 26 / 147 | 0.5 | 0 | 0 |
| | 1,000,000 | no | 6 / 111 / 696 | 1.7 | 0 | 257 |
| | 1,000,000 | yes | 5 / 30 / 504 | 1.5 | 0 | 84 |
| | 1,500,000 | no | 12 / 69 / 724 | 2.9 | 3 | 127 |
| | 2,000,000 | no | 28 / 143 / 690 | 35 | 46 | 317 |
| | 2,000,000 | yes | 27 / 142 / 711 | 34 | 57 | 497 |

The full fleet carried 2.0 million IOPS and 20 GiB/s with a server frozen, but **kept the 2 s bound only up to 1 million**. It served 146
million requests and a read-back of 254 GB. 2 million IOPS is 8,000 per host machine, where the runs on 113 machines also missed
the bound on the slowest machines.

## Real file systems

From here on, each server's 24 disks are sparse files on its one ext4 virtio disk, with direct I/O. The first run on 25 machines failed. Its servers had no spare CPU time: of
3 cores, the daemon took 0.95, the hypervisor withheld 0.45, 0.26 were idle, and the rest went to the tunnel and the kernel's direct I/O.

| 25 machines, 88,000 IOPS, one run each | Median machine's p99, ms | Machines over 2 s in a step, of 11 | Ejections without a fault |
| --- | --- | --- | --- |
| First run | 470–847 | 3–11 | 45, on three servers |
| With [batching under contention](event-batching.md#servers-that-are-short-of-cpu-time-on-fast-disks), and the [probe writes and send window](overload.md) | 120–210 | 0–1 | 0 |

43 of those ejections were for a write that had waited 0.85–2.0 s outside any queue, while the device's mean latency was 1 ms. Wrong guess: that writes into holes queued
at io_uring's one worker per file. A trace showed that reads had the same maxima as writes, 0.4–0.9 s, so the disk's thread was not collecting completions. Single threads spent
over 90% of a second in the run queue.

On 113 new machines with the same cores, that code failed again: over 2,044 ejections without a fault, from the step to 400,000 IOPS on, and waits of 43 s. 1,913 of them blamed
a write that waited outside any queue. Once [servers reported their lag](overload.md), 113 other machines had 47. With 6 cores per machine they had none.

On 25 machines, the busiest connections had send buffers of 180 KB at round trips of 16–50 ms, which is 4–11 MB/s. A machine's busiest volume writes about 5 MB/s. The send window's
target then rose from 20 to 50 ms. We did not measure that change alone.

Before servers shared threads, 25 machines with the same cores carried 88,000 IOPS with waits under 0.6 s and no ejection. At 143,000 they had 5 ejections, and with three busy loops beside each server 13 and 1.
113 machines at 6b55d95 then had 966. Between the runs with 47 and 966, a quiet volume's write lost its excuse unless the overload is confirmed, and servers began to share threads.
The next step is to run 32a7406, and `thread_sharing = "never"`, alternately with the current code on the same machines.

## Runs on ext4 before release 3.0

**No run had a wrong read or an I/O error.** Each size ran once, on empty disks, in steps of 10–20 s. The run on 4 cores is of commit 6b55d95, and ended with 40 volumes still
degraded. The others predate commit ca316e9, and healed unaided.
The peak is the reference load of 500 IOPS per host.

| Machines | Step | Offered IOPS | Median host machine: p50 / p99 / longest, ms | Longest wait, s | Host machines over 2 s | Ejections without a fault |
| --- | --- | --- | --- | --- | --- | --- |
| 113: 800 hosts, 60 servers, 4 cores each | First load | 250,000 | 37 / 340 / 1,083 | **63** | **17** of 50 | **966** in all steps |
| | Peak | 400,000 | 62 / 8,053 / 11,477 | **63** | **46** | |
| | A server frozen | 400,000 | 61 / 11,274 / 17,744 | **53** | **50** | |
| | Its resync | 400,000 | 66 / 13,019 / 16,547 | **39** | **50** | |
| 113: 6 cores each | First load | 250,000 | 6 / 42 / 183 | 0.6 | 0 of 50 | 0 |
| | Peak | 400,000 | 17 / 84 / 507 | **8.5** | **6** | 0 |
| | A server frozen | 400,000 | 14 / 63 / 539 | **13.6** | **6** | 0 |
| | Its resync | 400,000 | 14 / 63 / 206 | **18.2** | **5** | 0 |
| 113: servers with 3 cores, host machines with 4 | First load | 250,000 | 44 / 217 / 1,161 | **8.3** | **2** of 50 | 0 |
| | Peak | 400,000 | 109 / 6,476 / 10,129 | **48** | **50** | **45** |
| | A server frozen | 400,000 | 77 / 3,272 / 4,601 | **39** | **30** | 0 |
| | Its resync | 400,000 | 75 / 3,020 / 3,946 | **26** | **30** | **2** |
| 25: 176 hosts, 13 servers, 3 and 4 cores | First load | 55,000 | 24 / 69 / 202 | 0.3 | 0 of 11 | 0 |
| | Peak | 88,000 | 47 / 210 / 674 | **4.6** | **1** | 0 |
| | A server frozen | 88,000 | 41 / 164 / 625 | **4.2** | **1** | 0 |
| | Its resync | 88,000 | 39 / 120 / 373 | 1.5 | 0 | 0 |

**On 4 cores, the overload targets were missed.** The hypervisor withheld 1.2 cores from the median server and 0.9 from the median host machine, and up to 2.6. Two servers had 598 of the
ejections, and 898 blamed a write that waited outside any queue. The eight quietest volumes of a host waited over 2 s on 37 machines, and at most 6.1 s. These were other machines
than in the runs below, so it is unknown how much of the difference is due to the later detector and to shared threads.

**With 6 cores, no healthy replica was ejected, and 43 of 50 host machines kept the 2 s.** The hypervisor withheld 0.3–1.9 cores from the other seven, against 0.2 from the
median machine. They still had about two idle cores or more, and their median latency stayed under 70 ms. The probable limit is the tunnel, whose round trip bounds what the busiest volume can
send through its [send window](../docs/overload.md#where-requests-wait). That was not traced, and the quiet volumes' waits were not recorded separately.

**Servers with 3 cores lack the capacity for the peak, and 47 of their 24,000 replicas were ejected.** The median server had 0.27 idle cores and lost 0.46 to the hypervisor. Those with the
most ejections moved 87–139 MiB/s at that time, against the median's 232. The evidence was a peer with four times the capacity (33), a second without progress (11) and a late write (3).

The run on 25 machines preceded the server's lag reports and had a smaller send window.
