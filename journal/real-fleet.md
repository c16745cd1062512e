# The fleet on real machines

**Problem.** One machine cannot show what 240,000 TLS connections, a real network and uneven machines do to the detector and the
control plane. `bench/multi_machine.py` ran the real daemons at four sizes. [docs/fleet-performance.md](../docs/fleet-performance.md)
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

## Batching does not remove the backlog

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

## The first load on new machines

The warm-up went from idle to 250,000 IOPS on empty volumes. The two servers with the most ejections had no idle time for 8–12 s and 18–26 MB unread in their
sockets. Waits reached 6.8 s, and 2,322 replicas were ejected: 1,123 for lack of progress, 1,187 at the deadline and 12 for sustained latency.

| 250,000 IOPS on empty disks, one run each | Cores of the median server | Longest wait | Ejections |
| --- | --- | --- | --- |
| New code, newly started machines | 0.90 | 6.8 s | 2,322 |
| Old code, the same machines 25 minutes later | 0.61 | 4.8 s, on one machine with 27% stolen time | 12 |
| New code, after that | 0.60 | 1.0 s | 0 |

So empty volumes alone do not cause it. We suspect the hypervisor's cost of backing tmpfs pages on first use, but have no profile of the first run.
