# Fitting the full burst: event batching

## Problem

The burst of 130,000 IOPS on 400 hosts completed 110,000 on 32 cores, fell seconds behind and ejected healthy replicas. At 91,000 IOPS
a request cost 290 µs of CPU and 4.5 context switches. 520 threads each woke for one event, with cold caches.

Figures are single runs of `bench/burst.py --variants both-sides` for 7–20 s. Other tenants moved them by 10% and more, so only large
differences count. [Past measurements](past-measurements.md) has the alternating runs.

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

## Not yet reliable

Without weights or preallocation, three full runs at commit 155f60e had no ejection and needed 21–23 cores. Their longest waits were 1,538, 1,468 and 1,434 ms. A short run with four peers
waited 1.3 s. Confined to 24 cores and before the [server's savings](server-cpu.md), short runs waited 1.3 s (with the weights), 2.1 s, 1.4 s (link-time
optimization), 1.5 s (jemalloc options) and 3.2 s (huge pages). Release 1.0.0, alternating, waited 6.9, 6.1 and 1.6 s and ejected 2, 4 and 0 replicas within 700,000 writes.

Four of the next seven full runs failed. None had a wrong read.

| Commit and machine | Longest wait, s | Ejections | Most cores lost to the hypervisor |
| --- | --- | --- | --- |
| c546d50, the same machine | **10.8** | **65** | 6.5 |
| f54b873, a second machine | **6.7**, **62**, 1.4 | **59**, **373**, 0 | 0.3, 14.2, 0.1 |
| e1625d8 (earlier), that machine | **27**, 1.5, 1.6 | **614**, 0, 0 | 6.0, 0.9, 0.0 |

The 6.7 s run used a quarter more CPU time per request than the same binary did 15 minutes later. We suspected a regression: marks stored on reads, and one more clock read per
iteration. A profile gives them 0.1 and under 0.1 cores. **The machine's speed varies instead.** One generator binary took 2.7 to 4.6 cores for the same 130,000 IOPS within half
an hour, and steal time shows only part of that. The burst had to fit the slow state, in which 321b50d failed two of two short runs on all 32 cores (6.3 and 6.7 s).

## Making it fit a slow machine

The profile of a failing run was flat, but showed three causes.

1. **Cost that grew with the backlog.** A third of the busiest host's time went to walking `std::map`s and to comparing reads with pending writes. It needed 0.6 cores and got 0.45, so it
   never caught up. The generator's read checker had the same defect.
2. **Wake-ups of quiet hosts.** The 200 quietest hosts took 3.0 cores for 18% of the requests: 130 µs each, against 57 on the busiest host.
3. **Scheduler sessions.** Each node had a session, so a disk thread weighed a 24th of a host's thread. In a deployment, servers have their own machines.

Batching rules, switched every 1.4 s in a running burst, four times each. Figures are cores of the hosts' data threads and the servers' disk threads. Compare only within a column.

| Rule | First run | Second run | p50 in the second, ms |
| --- | --- | --- | --- |
| Before | 9.8 + 9.5 | 9.4 + 9.2 | 71 |
| A: at most 32 ms instead of 16 | 9.2 + 9.4 | | |
| B: polls are submitted after the sleep | 9.8 + 9.3 | | |
| Sleeps end on a multiple of 1 ms | 9.5 + 9.3 | | |
| The same with 4 ms | 9.4 + 9.1 | | |
| A and B | | 8.9 + 8.8 | 71 |
| A, B and C: up to half of the latency instead of a third | | 8.6 + 8.4 | 77 |
| The same with 48 ms | | 8.6 + 8.2 | 75 |
| **A, B, C and a multiple of 2 ms** | | 7.6 + 7.8 | 81 |
| The same with 4 ms | | 7.6 + 7.8 | 83 |

A timer still ends a sleep within 16 ms, so `RunningClock` keeps its tolerance. Aligned sleeps were rejected above for hiding the wake-up delay. They raise it instead, since
threads wake together, and so lengthen the batches of a crowded machine.

| Other change | Gain | Kept |
| --- | --- | --- |
| B-trees of pointers for outstanding writes, reads and requests | 3% of the hosts' CPU time (quarter-size bursts side by side) | yes |
| Moving averages over 8 samples instead of 32 | The longest wait in a burst's first 1.5 s on 22 cores was lower in 9 of 10 pairs | yes |
| An idle interval of a sixth of the latency | About the same gain, but an idle machine would pay for it | no |
| A [cheaper generator](load-generator.md) | 1.2 cores | yes |
| One session for all nodes | In a slow state, 4.2 s and no ejection against 6.7 s and 2; on 24 cores, 10 s and 5 against 15 s and 29 | no |
| jemalloc: larger slabs for 4-12 KiB; larger thread caches | 1-3% of the servers' time; a loss | no |
| Huge pages for the heap; for tmpfs; no address randomization | 1%; a loss of 3%; 3% of the hosts' time | no |

**One session was withdrawn again** ([the patch](../experiments/shared_session/README.md)). It has no tuned weights, but an independent review showed the effect of the rejected ones. On 2 cores the servers'
run-queue wait fell from 9–11 to 3–7 cores, and the hosts' rose from 2.5 to 4–7. Hosts discount their own delay, so the benchmark got easier and no daemon got better.

**The price of 32 ms.** The review froze one server beside a slow survivor, on 2 cores with six busy processes. A round then takes about 60 ms longer instead of 43.

| The survivor's latency, ms | Longest wait with 16 ms batches | With 32 ms batches |
| --- | --- | --- |
| 850 | 1,787–1,832 | 1,848–1,874 |
| 900 | 1,899–1,944 | 1,946–1,994 |
| 930 | 1,957–**2,019** | **2,011–2,312** |
| 950 | **2,013–2,253** | **2,138–2,382** |

A volume at 5 IOPS that shares its thread with a slow one has a p99 of 46 ms instead of 32 there. We accept both, since they need a starved machine, where the alternative is a collapse.

Short runs confined to 18 cores in a fast state, one each, all with the old generator:

| | Completed IOPS | Longest wait, s | Ejections |
| --- | --- | --- | --- |
| 321b50d | 118,000 | **5.1** | **17** |
| With the batching rules and the B-trees | 128,500 | **2.1** | **2** |
| And one session | 128,600 | 1.4 | 0 |

With one session and the new generator, a run on 15 cores completed 128,300 IOPS without an ejection, and waited **2.5 s**. What fails last is the first seconds, in which heaps and
journals on tmpfs take 9 GB of new pages.

Not built: a host that skips the comparison of a read with writes that its replica has not answered. A large write in place is visible before its answer. The comparisons and their
lookups remain a fifth of the busiest host's time in a backlog.

## Result

Full runs, alternating with 321b50d on machines that ran nothing else. The hypervisor withheld very different amounts, so the pairs are not under equal conditions. Cells are the
longest wait in seconds, the ejections and the most cores lost in a variant.

| Burst | First pair | Second pair | Third pair | Cores used |
| --- | --- | --- | --- | --- |
| 321b50d | **10.1, 316**, 1.0 | **6.2, 48**, 6.7 | 1.7, **1**, 3.5 | 18-28 |
| **dd65b31** | **11.3, 485**, 9.9 | 1.5, 0, 2.7 | **6.7, 60**, 12.0 | 15-20 |
| 321b50d, another series | **40, 559**, 8.6 | **5.9, 75**, 4.4 | **4.2, 45**, 3.1 | 14-23 |
| 88774b5, with one session | **6.9, 6**, 9.7 | 1.6, 0, 2.3 | 1.3, 0, 2.9 | 17-22 |

With survivors in the burst, 321b50d waited **80, 9.7 and 7.3 s**, and b55e8ba (one session) 1.0, 1.3 and 1.3 s. The 80 s run ejected five good replicas, and left one volume
with only its frozen replica. The old code's runs lost far more CPU time.

On a machine that lost at most 0.3 cores, the final batching passed [four of four bursts and three of three with a freeze](scale-benchmarks.md#burst). A machine that withholds
an eighth of its cores or more still fails. We did not profile that case. One session would probably help, since it left 6 ejections instead of 485 at a similar loss.

## The price of batching, removed where it counts

**Ejections.** A freeze beside a slow survivor takes two disk rounds in sequence, and batching added about 60 ms to each. Now neither the host nor the server
batches while a final record is outstanding, and a server does not batch for a disk whose requests mostly take over 600 ms. Longest wait in ms on 2 cores with six busy
processes, four runs each, old and new side by side:

| The survivor's latency, ms | Before | After |
| --- | --- | --- |
| 930 | 1,943–1,971 | 1,890–1,950 |
| 950 | **2,133–2,353** | 1,931–1,978 |

Not built: no batching while any request is old. A backlog would then switch batching off just when the machine needs it.

**Closed loops under a CPU limit.** A host that was stopped for 40 ms of every 50 saw slow requests and late wake-ups. It slept for half of the latency, which
kept the requests slow. The policy now subtracts its own delay from each sample, and needs 35% of the requests to be slow. Goodput at depth 16, in percent
of that at depth 128 (`bench/overload.py --percents 100 --loads depth16`), on a busy machine:

| Limit | Before | After | No batching |
| --- | --- | --- | --- |
| `host-cpu` | 59, **4** | 52, 65 | 62, 57 |
| `server-cpu` | 17, 16 | 15, 20 | 17, 17 |
| A quota on the CPU time used, instead of fixed stops: host; server | 55; 61 | 49; 63 | |

Wrong guess: that batching caused the `server-cpu` row. The benchmark stops the two servers out of phase, and a write needs both. 64 outstanding writes then complete
twice per 50 ms, which is the 2,560 IOPS that every variant gets. The rest of the gap to 100% is probably the higher cost per request of smaller batches.

## Servers that are short of CPU time on fast disks

On [25 machines with real disks](real-fleet.md#real-file-systems), 15 of a server's 24 disk threads were runnable on average, on 3 cores shared with the network
tunnel. Their requests took 2–5 ms, so they never batched. Each setting below ran on a third of the 13 servers in turn, at 88,000 IOPS (99,000 for the last two rows). Figures are medians.

| Setting | Cores of the disk threads | Threads waiting for a CPU | Idle cores |
| --- | --- | --- | --- |
| No batching | 0.90 | 14.7 | 0.27 |
| A fixed interval of 4 ms | 0.90 | 12.2 | 0.29 |
| A fixed interval of 10 ms | 0.79 | 6.3 | 0.71 |
| `SCHED_BATCH` | 0.94 | 14.6 | |
| Each thread pinned to a CPU | 0.99 | 14.4 | |

Most of the gain is outside the daemon: fewer device operations, interrupts and packets. The interval now grows by 2 ms per 100 ms, up to 16 ms, while more than five of
the process's threads wait for a CPU, and shrinks at the same rate otherwise. A thread's own wait is not the signal, because a guest at depth 1 beside other processes would then
pay for batches of one request.

A thread also stays awake while a TCP send buffer is full, since its sleep would add to the round trip of a connection that is limited by its window. We did not measure that alone.

## The burst with these changes

`bench/burst.py --variants both-sides --writes 1000000` on an idle machine, in the order of the runs. No run ejected a replica.

| Code | Longest wait, s | Cores |
| --- | --- | --- |
| The first run on a new machine, with every change | **7.0** | 29.9 |
| The first run on a second new machine, without the discount of the policy's delay and the rule for full send buffers | **6.2** | 29.7 |
| There: every change | 1.1, 1.1 | 18.0, 17.2 |
| There: without the rule for full send buffers | 1.3, 1.2 | 17.6, 17.4 |
| There: without both | 1.0 | 17.6 |

So those two changes cost nothing measurable, and the first burst on a new machine fails with or without them. The probable cause is the price of
[never-used memory](real-fleet.md#the-first-load-on-new-machines). We took no profile. After the first failure, the same cluster waited 2.2 s at a constant 300 ms
and 1.8 s with pauses. On that machine a mass freeze then waited 508 ms, and 1,092 ms with survivors in the burst.
