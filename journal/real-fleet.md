# The fleet on real machines

**Problem.** One machine cannot show what 240,000 TLS connections, a real network and uneven machines do to the detector and the
control plane. `bench/multi_machine.py` ran the real daemons at four sizes. [docs/fleet-performance.md](../docs/fleet-performance.md)
has the method and the figures.

| Run | Finding | Change |
| --- | --- | --- |
| 11 machines, 20,000 IOPS per host machine | The machines' tunnel saturated one core and dropped 15% of packets. 4,300 ejections, waits of a minute, no wrong read. | Sparse polls, and silence scaled by recent latency (`stall-detector.md`). Later runs use smaller machines and 8,000 IOPS each. |
| 25 machines | No false ejection in the timed steps. Five at the request deadline, about when the first machines began their read-back. | A common start time, and a pause before the read-back. |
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
(`control-plane-scale.md`) led to batched etcd transactions and to one `volume provision` per host, 4,000 commands in all. The
full fleet has not run with them.
