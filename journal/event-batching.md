# Fitting the full burst: event batching

## Problem

The burst of 130,000 IOPS on 400 hosts completed 110,000 on 32 cores, fell seconds behind and ejected healthy replicas. At 91,000 IOPS
a request cost 290 µs of CPU and 4.5 context switches. 520 threads each woke for one event, with cold caches.

Figures are single runs of `bench/burst.py --variants both-sides` for 7–20 s. Other tenants moved them by 10% and more, so only large
differences count. [docs/performance.md](../docs/performance.md) has the alternating runs.

## Choice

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

## What was the shared machine, not the product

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

## What remains

A request still costs about 190 µs over all processes, and the burst needs 23–26 of 32 cores. The profile is flat, and half of it is the
kernel. The customer's 15 volumes per host (`--hosts 27`) need 22.8. A machine that loses several cores to other tenants fails the run.

Small writes on fast disks may have become slower. Batching is off there, but `DEFER_TASKRUN` is not. On tmpfs at depth 128, two alternating series gave
medians of 70 against 76 and 64 against 69 k/s, the second well inside the old range of 59–75. Run side by side, the old code had 61–65, the
new 58–66, and the new without that flag 60–69. The cause, if there is one, was not found.
