# Guest latency during a resync storm

The latency back-off, the admission interval and the admission window were [removed later](resync-pacing.md).

## Problem

In `bench/resync_storm.py` the guest p99 must stay within 1.25 times its healthy value. It was 2.3 to 4.3 times on tmpfs and
1.42 times with `--disk-delay 1ms 5ms`, and highest just after the thaw.

## Cause

Guest requests waited for a CPU, not for a disk or behind a copy on their connection. The load generator, which takes no
part in a resync, sent its requests up to 7 ms late at the p99, against 0.26 ms when healthy.

`sched_switch` and `sched_waking` traces of the first second after a 10 s freeze, with the cluster confined to 24 cores:

| | Resync | Healthy |
| --- | --- | --- |
| Run-queue waits over 0.7 ms of the data, disk and generator threads | 4,305 | 12 |
| Idle cores when such a wait began, median | 8 | 16 |
| Cores: hosts' data threads | 6.1 | 2.8 |
| Cores: the target's disk threads | 3.9 | 1.1 |
| Cores: the sources' disk threads | 3.1 | 1.4 |
| Cores: controller, etcd and the hosts' control threads | 4.2 | 0.8 |

So the tail grows well before the machine is full. Three things used that CPU time, all of them in the first seconds:

1. **Rejoins.** Smallest first ends the small resyncs at once: up to 730 a second. Each takes RPCs and etcd writes for
   the record, the status and the event: with the next item, about 9 ms of CPU per volume.
2. **Status reports at the thaw.** Within 100 ms all 400 hosts changed from `degraded` to `resyncing` and sent a heartbeat, and
   the controller stored each status in etcd.
3. **One wake-up per copy.** Each finished copy started one more, and the limiter released them one by one. A copy then took
   four messages of its own. Sending, receiving and scheduling exceeded encryption and copying in the profile.

## Options

One cluster was frozen and thawed repeatedly, with the settings changed in between. The load was quadrupled during a 13 s
freeze, which leaves about as much to copy as the default 60 s. Each row is one resync. "Stolen" is the cores that the
hypervisor withheld in the resync and afterwards; where the two differ, the ratio is distorted.

| Change | Cores available | p99 in the resync; healthy, ms | Ratio | Additional cores | Stolen | All healthy, s |
| --- | --- | --- | --- | --- | --- | --- |
| None | 32 | 2.49; 1.51 | 1.65 | 4.4 | 0.7; 0.7 | 4.9 |
| None (14 s freeze) | 24 | 1.75; 1.10 | 1.58 | 4.7 | 0.0; 0.1 | 5.2 |
| A: one admission per 12 ms on a server | 32 | 1.98; 1.25 | 1.58 | 3.8 | 0.6; 0.2 | 6.9 |
| B: copies in batches | 32 | 1.88; 0.95 | 1.97 | 4.0 | 0.3; 0.0 | 4.5 |
| C: no heartbeat when a resync starts | 32 | 1.43; 0.84 | 1.71 | 4.5 | 0.0; 0.0 | 4.9 |
| A and B | 32 | 0.98; 0.86 | 1.15 | 2.4 | 0.0; 0.0 | 7.2 |
| **A, B and C** | 32 | 1.11; 0.97 | 1.14 | 2.4 | 0.2; 0.1 | 6.8 |
| The same with 10 ms | 24 | 1.30; 1.07 | 1.22 | 2.7 | 0.1; 0.1 | 6.7 |
| The same with 10 ms and a copy window of 256 KiB | 24 | 1.08; 0.81 | 1.35 | 2.4 | 0.0; 0.0 | 6.6 |
| A, B and C; at most 64 KiB of copies per event loop iteration | 32 | 1.21; 1.02 | 1.19 | 2.4 | 0.2; 0.1 | 6.9 |

- **A** spreads the rejoins over 4.8 s. The bytes follow, since the small volumes come first. A single resync is not delayed.
  With 400 volumes a longer interval would break the bound of 5 s plus 1.5 times the time at the limit after a short outage.
- **B** has two parts, which were not measured apart. The host refills its copy window only when a quarter is free, and the
  limiter sleeps at least 4 ms instead of 1 ms.
- **C** leaves the change from `degraded` to `resyncing` to the periodic heartbeat. Ejections and rejoins are still reported at once.

No change helps by itself; A and B together do. C does not show in the ratio. Without it, about 55 more requests exceeded the
target 80 to 120 ms after the thaw, of the 980 that the p99 allows. It stays as slack.

The price is A's: the mean time degraded after the thaw rose from 1.1 s to 2.5 s, and the time until all are healthy from 5 s
to 7 s. `status` can show `degraded` for one heartbeat interval after a resync has started.

A rate limit on status reports in place of C was rejected unbuilt. A host has reported nothing since the ejection, so a limit would
pass its report at the thaw: the 400 heartbeats that C removes. Delaying every report would merge the start of a resync with its
rejoin only if the delay covered A's 4.8 s, but an ejection must show within 2 s, and 4,000 hosts send a periodic heartbeat only every 4 s.

## Wrong guesses

- **Head-of-line blocking behind copies.** Yielding to the event loop after every 64 KiB gained nothing. Neither did a
  smaller window, which with 1 ms disks also lengthened the resync from 6.9 s to 8.3 s. A run with 64 KiB copies lost 1.7 cores
  to the hypervisor and shows nothing. The first is in `experiments/resync_burst_limits`.
- **The benchmark's observers.** Without metric scraping and event polling the ratio was still 2.2 (2.7 with them). They are
  unchanged, although the event polling runs in the resync only.
- **Page faults and large allocations.** A cluster's second resync still had a ratio of 3.7 (4.9 in the first), and page
  allocation in tmpfs was 0.12 of the additional 5.2 cores on the data path.

## Measuring it

The p99 is about 1 ms, so anything else on the machine dominates it. One or two stolen cores double it, and the benchmark now prints
the stolen cores of both phases. A build under `chrt --idle` also disturbs it: with scheduler autogroups, that policy yields
only within its own session.

## Result of A, B and C

Every run of `bench/resync_storm.py --data-directory /dev/shm` with A, B and C, in order. Builds and simulations shared the
machine in all but the third. The old code was not run alternately with these.

| Run | p99 in the resync; healthy, ms | Ratio | Stolen cores | All healthy, s | Busiest second at the target |
| --- | --- | --- | --- | --- | --- |
| 1 | 5.44; 4.26 | **1.28** | 5.6; 5.0 | 7.1 | 18.5% |
| 2 | 3.51; 1.29 | **2.71** | 2.6; 0.2 | 7.3 | 18.5% |
| 3 | 1.26; 1.70 | 0.74 | 0.3; 0.6 | 6.6 | 18.3% |
| 4 | 1.62; 1.28 | **1.27** | 0.4; 0.2 | 7.4 | 18.7% |
| 5 | 1.10; 1.29 | 0.85 | 0.0; 0.2 | 7.4 | 18.4% |
| `--disk-delay 1ms 5ms` | 7.14; 6.95 | 1.03 | 0.0; 0.4 | 7.3 | 18.7% |

Three of five miss 1.25. Each miss lost more CPU time in the resync than afterwards, and each pass lost less, so ratios below 1
are noise too. In run 2 the latency rose 1.5 s before the thaw. The best estimate is the 1.14 to 1.19 of the 32-core rows under
Options, whose phases lost about the same. What remains is 2.4 cores of copying and rejoins, and about 30 ms at the thaw
in which 400 replicas reopen.

## Spreading the storm

A, B and C left ratios of 1.1 to 1.4. Counting the requests above 1.25 times the healthy p99 showed where they were. The target
allows 1%. In a quiet resync they were 1.7%, against 0.6% when healthy.

- **Which requests:** all alike. Reads and writes, small and large, and busy and quiet volumes rose in proportion, and so did the
  generator's own delay. So guests do not wait for their own volume's resync, nor for the target.
- **When:** 70% of the excess fell in the three seconds in which copies ran at the limit, and 13% in the 100 ms after the thaw.
  Smallest first copied 150 MiB/s at the start and 590 MiB/s near the end.
- **Why:** run-queue waits over 0.3 ms of the data, disk and generator threads rose from 46 to 885 a second, while the busy cores rose
  only from 10 to 14 of 32. The kernel put a woken thread behind a running one, mostly another data or disk thread, with a median
  of 15 cores idle. The harm grows faster than the load, so the peak matters more than the total.
- **Unnoticed before:** every heartbeat of a degraded or resyncing volume caused an etcd write, because guest writes change its
  remaining bytes. That was 400 writes a second, during the freeze too.

Single resyncs differ too much to compare small changes, since the machine's median latency moves between 0.5 and 1.0 ms by itself.
So for the next table each finished resync copied its blocks again, at 257 MiB/s in all, and the settings changed every 0.6 s in
random order. Figures are the p99 in ms and the busy cores. Compare only within a column.

| Setting | 11 rounds, 0.3-0.7 cores stolen | 18 rounds, 1.1-1.9 stolen | 24 rounds, 0.2-0.3 stolen |
| --- | --- | --- | --- |
| Copies paused | 2.04; 9.2 | 3.29; 10.1 | 1.54; 9.3 |
| The same with status checks every 100 ms, as before | 1.60; 9.3 | | |
| Copies | 3.03; 11.9 | 5.28; 13.4 | |
| Copies at the limit, 580 MiB/s | 4.20; 13.2 | | |
| **D: progress stored once per MiB** (also in the later rows of the last two columns) | | 4.47; 12.4 | 2.34; 12.3 |
| Copies of 64 KiB, in a window of 256 KiB | 2.79; 12.2 | | |
| The same with limiter sleeps of 1 ms | 3.35; 12.9 | | |
| The window refilled only when empty | 3.19; 12.1 | | |
| Limiter sleeps of 9 ms (also in the later rows of the last two columns) | 2.95; 11.4 | 4.59; 12.0 | 2.16; 12.1 |
| Scheduler slices of 100 µs for the event loops | 2.57; 11.6 | 5.35; 12.2 | 2.13; 11.9 |
| `sched_yield` after an iteration of over 150 µs | 2.80; 11.8 | 3.92; 11.4 | 2.12; 12.2 |
| No polling | 3.01; 11.7 | | 2.10; 11.5 |

Only the copy rate and D stand out from the noise. The scheduler hints were the main guess, and were wrong: the gains of the first
column did not repeat. `experiments/resync_scheduling` has the switches. Lower priorities for control threads were not built. Control
threads caused a third of the long waits, `nice` acts only within a daemon's autogroup, and `SCHED_IDLE` could starve heartbeats.

Three changes were kept:

- **D** saves a core. `status` and the dashboard can lag by 1 MiB per replica; `volume list` and `volume wait` ask the host.
- **E:** a resyncing volume checks its status every 2 s, like a healthy one. That saves 4,000 wake-ups a second and 0.1 cores, and
  does not show in the p99.
- **F: an admission window.** Each resync that arrives lengthens its server's window by 8 ms plus its bytes at 60% of the limit, up to
  24 ms per resync and 10 s in all. Each disk divides the time that it would be idle among its waiting resyncs, and admits each at a
  random point of its share. An admitted resync runs at full speed, so its copies still batch. A disk without idle time is not
  delayed, and A's interval fell from 12 to 8 ms. With 11 ms and 75%, the mean time degraded was 3.5 s instead of 3.2 s.

F was not measured without D and E. Slowing all copies instead would lengthen long resyncs, and would leave the busiest disk
for the end. **F helps only storms that need less than about 10 s at the limit.** A longer one still copies at the limit, where the p99 is that of
the row for 580 MiB/s if guests and servers share their cores.

Two series of four alternating runs each, on machines that ran nothing else and lost no cores during or after a resync:

| | Before | With D, E and F |
| --- | --- | --- |
| p99 in the resync, ms | 2.41, 2.14, 2.11, 2.04; 2.33, 2.18, 2.30, 2.07 | 2.13, 2.00, 2.00, 1.99; 1.98, 1.87, 2.12, 2.08 |
| Ratio to the p99 before the freeze | 1.20, 1.13, 1.12, 1.21; 0.29 (a disturbed baseline), 1.22, 1.24, 1.14 | 1.00, 1.06, 1.09, 1.20; 1.11, 1.16, 1.21, 1.24 |
| Ratio to the p99 afterwards | **1.32**, 1.18, 1.18, **1.27**; **1.39**, 1.24, 1.21, **1.26** | 1.24, 1.11, 1.19, 1.19; 1.16, 1.15, 1.20, 1.19 |
| Busiest second, upper bound | 19.5-19.6% | 10.9-16.2% |
| All healthy, of 10.8 s | 6.8-7.4 s | 9.5-9.6 s |
| Mean time degraded | 2.5-2.6 s | 3.2 s |

All eight runs meet the target, against four of eight before, but the margin is small and the ranges overlap. On the shared machine one full run gave 1.08 and 1.15. Three resyncs after a short freeze
at a higher load gave 1.14, 0.96 and **1.28**, the last with 0.4 stolen cores in the resync and 0.2 afterwards.

Three later full runs on the shared machine all missed: 2.62 and 1.40 with 0.2 stolen cores, 0.78 and 1.42 with 4.3, and 2.16 and 1.28 with 6.1.

With the larger batches and the cheaper generator, three runs on an undisturbed machine gave 1.20 and 1.23, 0.98 and 1.24, and 1.22 and 1.22. On the shared machine, one
gave 0.92 and 1.07 (with [one session](event-batching.md#making-it-fit-a-slow-machine)), and one that lost 5.7 cores **2.87** and 1.06.

What remains is about 2 cores of copying and rejoins, and the thaw, whose 70-90 slow requests are a fifteenth of what the p99 allows. There the
target's 24 threads complete the held writes together, and much of their time is jemalloc's `madvise` with its TLB shootdowns.

Other cases, one run each on the shared machine:

| Case | All healthy; mean time degraded before, s | With D, E and F | Allowed |
| --- | --- | --- | --- |
| `--freeze-seconds 2` | 5.0; 2.5 | 3.8; 1.8 | 5.4 |
| One volume at 2,000 IOPS, frozen for 20 s | 2.2 | 2.3 | 5.4 |

The single volume's ratios were 0.75 and 0.89 before, and **1.49 and 1.40** after, with 0.2 stolen cores. F does not delay it, and its
resync has only 4,600 requests.

## Disks with a bandwidth limit

With `--peer-servers 1 --disk-bandwidth 128M`, guests queue at the device too. One run each:

| Case | p99 in the resync; before; after, ms | All healthy; allowed, s |
| --- | --- | --- |
| The servers assume 500 MiB/s per disk (a mistake in the benchmark), 400 hosts, 60 s | 5.3; 1.9; 2.1 | 7.2; 10.8 |
| They know the 128 MiB/s, 100 hosts, 35 s | 5.8; 5.3; 5.8 | 10.9; 9.3 |
| The same with copies of 64 KiB and limiter sleeps of 2 ms | 5.6; 5.9; 4.6 | 10.5; 9.3 |

Smaller copies gain nothing. About one request in a hundred waits up to 8 ms with or without a resync, probably behind write-back, so the healthy p99
is either 2 or 5–6 ms.

The miss of the allowed time was first blamed on its formula, which knows only the server's limit. The benchmark now prints what the busiest disk needs
at its own limit: 6.3-6.9 s, which fits. The system lost the rest, because that disk took its turns at A's interval like the other 23, and its 17 turns
took about 4 s before its largest resync could begin. With F the other disks leave it their turns. With `--hosts 100 --freeze-seconds 35`, all were healthy after 8.5 and 8.3 s,
against 10.8 and 9.8 s before. The worst p99 ratio was **1.37**, and 1.79 before; all four runs lost 0.8-5.5 cores.
The formula is still unreachable once one disk needs more than the allowed time.
