# Fitting the full burst: event batching

## Problem

The burst of 130,000 IOPS on 400 hosts completed 110,000 on 32 cores, fell seconds behind and ejected healthy replicas. At 91,000 IOPS
a request cost 290 µs of CPU and 4.5 context switches. 520 threads each woke for one event, with cold caches.

Figures are single runs of `bench/burst.py --variants both-sides` for 7–20 s. Other tenants moved them by 10% and more, so only large
differences count. [docs/performance.md](../docs/performance.md) has the alternating runs.

## First design

While a request takes 40 ms anyway, a few more cost little. Each volume and disk reports its median latency to its loop. Above 8 ms, the
loop sleeps until a sixth of that latency has passed since its last iteration. Under overload the latency rises, so the batches grow and
the cost per request falls. `IORING_SETUP_DEFER_TASKRUN` keeps events from waking the sleeping thread.

[data-path.md](data-path.md) had rejected spacing by queue depth. That was for fast disks, where a deep queue batches by itself.

| Rule | Offered | Completed | Cores | p50 |
| --- | --- | --- | --- | --- |
| None | 91,000 | 90,000 | 26.2 | 47 ms |
| Latency / 12, at most 2 ms and 128 KiB per iteration | 91,000 | 90,000 | 24.8, 25.7 | 41, 39 ms |
| None | 130,000 | 109,000, 112,000 | all | 1.3, 1.6 s |
| Latency / 6, at most 5 ms and 512 KiB per iteration | 130,000 | 129,000 | 25.4 | 48 ms |
| The same with huge pages for the heap (20 GB more memory) | 130,000 | 129,000 | 26.0 | 48 ms |
| The same under `SCHED_BATCH` | 130,000 | 128,000 | 28.2 | 58 ms |

The price, for one volume at 2,000 IOPS on an idle machine with a divisor of 8: a median of 39 ms instead of 38, for 0.5 cores instead
of 0.7.

## Socket buffers limit a sleeping loop

A Unix socket holds about 200 KB, which at 5 ms per iteration is 40 MB/s. The busiest volume writes 76 MB/s. On a slower machine, three
runs each:

| After a transfer of | Completed IOPS | Cores |
| --- | --- | --- |
| No batching | 78,000–94,000 | 29–31 |
| any size, sleep | 75,000–94,000 | 24–26 |
| 260 KiB, skip one sleep | 89,000–112,000 | 24–26 |
| 128 KiB, skip one sleep | 107,000–124,000 | 27–28 |

Skipping is not enough: the sender refills the socket in small pieces, the first of which starts the next sleep. The loop now halves its
interval after a transfer of 96 KiB, and adds 1 ms after each other iteration. With steps of 0.2 ms, the 2% of large requests kept the
servers from batching (31,000 of their 40,000 sleeps a second were unbatched), and the run failed at 28 cores. With 1 ms, a divisor of 6
and a limit of 8 ms it passed at 25.9; those three were changed together with the hosts' weight below.

## Changes to the benchmark, since withdrawn

| Finding | Evidence | Change in the benchmark |
| --- | --- | --- |
| A burst allocates 10 GB of tmpfs and 6 GB of heap, and this virtual machine's fresh pages are expensive | 2.5–5 cores in page allocation for the first 6 s, then a steady 920 ms maximum | Journals are allocated beforehand. Writing and deleting a file did nothing, since the machine returns free pages within seconds. |
| Linux shares CPU time equally between sessions, so a server's 24 threads weighed as much as one host | The busiest disk thread waited 2.3 s for 1.7 s of run time | All hosts but the eight busiest get a lower weight. |
| Four peers took a quarter of a server's burst each, on 96 nearly idle threads | | One peer, which takes a whole server's burst. That saved no measurable CPU time. |

Wrong guesses:

- One session for all nodes, so that threads weigh alike: 67,000 and 114,000 IOPS, with 131 and 321 ejections. The generator, now alone
  in its session, took 7–8 cores by waking for every request. It now batches too, by 1 ms, which counts as latency.
- A lower weight for every host starved the busiest one: waits of 3.7–4.0 s at a 23rd of the default, and 2.9 s in the pauses at a sixth.
- 24 generator threads instead of 12 cost 0.8 cores more.

## What each part gains

Release 1.0.0's daemons under the changed benchmark complete 127,000–129,000 IOPS, so most of the gain in throughput is the benchmark's.
They need 28–29 cores, and each of four runs ejected a replica. Batching saves a tenth of all CPU time and a sixth of the hosts' (11.1–11.6
against 13.5–14.0 cores), and none of five runs with tails on both sides ejected one.

Before the three runs in the docs there were three more at full size, none of which ejected a good replica:

| Run | Longest wait | Then |
| --- | --- | --- |
| All variants; every host at a sixth of the weight | 2,910 ms in the pauses | The busiest hosts keep their weight. |
| All variants; the generator has 16 connections for the busiest volume | 2,364 ms in one transient at a constant 300 ms, with the generator 374 ms late | A repeat of that variant had 795 ms, and showed a core in libnbd's lists. It now has 48. The trigger was not found. |
| `mass_freeze.py --survivor-burst` with four peers and 6.9 stolen cores | 2,619 ms | One peer. A trial with a 12 s freeze had 1,587 ms. |

## The benchmark changes were the wrong remedy

With all of the above, one of three full runs still ejected a replica, and a later short run had six ejections and a wait of 4.3 s. An
independent review found the host weights and the 48 connections weaker than the original benchmark. The weights moved starvation from the
servers to the hosts, which discount it. The connections hid a regression: one volume at 10,700 IOPS on a single connection, with a constant
300 ms, waited 5.1–5.3 s against 0.8 s for 1.0.0. The weights, the preallocation and the connections are gone again. The single peer (stricter
in load) and the generator's 1 ms batches were accepted.

Scheduler statistics showed the cause of the failures. With a fifth of the machine idle, the disk threads waited twice as long as they ran, and the
busiest was runnable 90–100% of the time. It could not drain a backlog.

To compare rules, we switched them every 1.4 s in one running burst, three times each. Figures are cores of the data and disk threads.

| Rule, each added to the one before | Hosts | Servers | Servers' wait for a CPU | Wake-ups per second | p50, ms |
| --- | --- | --- | --- | --- | --- |
| The lowest moving median of a period / 6, at most 8 ms | 11.2 | 9.8 | 26.3 | 125,000 | 53 |
| Only Unix sockets shorten the interval | 11.0 | 9.8 | 24.5 | 128,000 | 50 |
| The last median instead of the lowest | 9.9 | 9.0 | 10.7 | 91,000 | 53 |
| From 3 ms of latency; a divisor of 3 | 9.0 | 8.0 | 4.9 | 68,000 | 56 |
| At most 16 ms | 7.5 | 7.6 | 2.4 | 42,000 | 62 |

Completions come in clusters, so the moving median swung widely, and its minimum kept switching batching off. Each source now reports a mean per
period. Long intervals cost latency that an idle machine should not pay, so the interval follows the measured wake-up delay. In a second run:

| Interval, with a mean per period | Hosts | Servers | Servers' wait | p50, ms |
| --- | --- | --- | --- | --- |
| Latency / 12 | 11.7 | 9.5 | 13.7 | 51 |
| Latency / 6 | 9.1 | 8.6 | 3.7 | 55 |
| Latency / 12 + 32 × the wait for a CPU, up to latency / 3 and 16 ms | 8.2 | 8.0 | 2.1 | 57 |
| **The same with 64 ×** | 7.5 | 7.6 | 1.2 | 62 |
| Always latency / 3, up to 16 ms | 7.3 | 7.2 | 0.8 | 68 |
| The same up to 24 ms | 6.8 | 6.9 | 0.6 | 69 |

24 ms would need a larger tolerance in `RunningClock`, which went from 10 to 20 ms.

**One connection.** The interval grew by 1 ms after every small transfer, even between the large ones of a backlogged socket. It now grows by a
quarter of the elapsed time. A connection may hold 96 MiB instead of 64, since that volume has about 50 MB in flight at 300 ms. Together they give 0.5 s at
10,700 IOPS. At 12,000 the client's library is the limit: 0.7–1.2 s, and once 2.4 s on a busy machine, against 0.9–1.5 s for 1.0.0.

**Reads that ejected.** All six ejections of that short run were for writes that had waited only 1.1–1.3 s. A slow read waited for every overlapping
write, later ones too, and passed its deadline on to them. With 900 ms tails that left 100 ms of slack. A read now waits only for a write whose data it
contains. The longest wait in the pauses fell from 1.6 to 1.3–1.4 s, together with the new intervals.

**Heartbeats.** gRPC's bandwidth probes added a ping in each direction to every heartbeat. Without them an idle host takes 31% less CPU time and its
controller 42% less, which is 0.8 cores at 400 hosts.

No gain, in quarter-size bursts side by side (6.0–6.1 cores each): link-time optimization, jemalloc's `tcache_max`, `cache_oblivious` and
`dirty_decay_ms`. Waiting in `io_uring_enter` instead of sleeping saved 0–3%, and sleeps aligned to a millisecond 5%, but the latter would hide the wake-up delay.

## Result

Without weights or preallocation, three full runs had no ejection and needed 21–23 cores ([figures](../docs/performance.md#burst)). A short run with four peers
waited 1.3 s. Confined to 24 cores and before the [server's savings](server-cpu.md), short runs waited 1.3 s (with the weights), 2.1 s, 1.4 s (link-time
optimization), 1.5 s (jemalloc options) and 3.2 s (huge pages). So the slack is about a quarter of the machine.

Later runs were [not reliable](../docs/performance.md#burst). Three of the four failures lost 6–14 cores to the hypervisor. The fourth lost 0.3, and used a quarter more CPU time per request than the same
binary did 15 minutes later. Busy sibling threads of other tenants would explain that, but we did not measure them. Between the two commits, hosts began to store the marks of read replies, and every
loop iteration reads the clock once more. In the last pair of runs the newer code used about one core more, or 0–8% by variant. Neither change was timed alone.
