# Guest latency during a resync storm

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

## Result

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

## Disks with a bandwidth limit

With `--peer-servers 1 --disk-bandwidth 128M`, guests queue at the device too. One run each:

| Case | p99 in the resync; before; after, ms | All healthy; allowed, s |
| --- | --- | --- |
| The servers assume 500 MiB/s per disk (a mistake in the benchmark), 400 hosts, 60 s | 5.3; 1.9; 2.1 | 7.2; 10.8 |
| They know the 128 MiB/s, 100 hosts, 35 s | 5.8; 5.3; 5.8 | 10.9; 9.3 |
| The same with copies of 64 KiB and limiter sleeps of 2 ms | 5.6; 5.9; 4.6 | 10.5; 9.3 |

Smaller copies gain nothing. About one request in a hundred waits up to 8 ms with or without a resync, probably behind write-back, so the healthy p99
is either 2 or 5–6 ms. The allowed time assumes the server's limit, which the limits of single disks keep these runs from reaching.
