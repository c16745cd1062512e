# Pacing resyncs, guests and long requests

## Problem

- Five classes paced a resync: a limiter, its budgets, a latency back-off, an admission interval and an admission window. The last
  three slowed resyncs to save guests about a millisecond. Beside busy neighbours, a resync of under 1 MiB was unfinished after 25 s.
- A resync to a target with 70% of the source's speed diverged.
- Formatting measured a 100 MiB/s disk with a burst allowance as 2.6 GiB/s, and resync then took 47% of it.
- Reconciliation counted as guest traffic, and took up to 57%.

## One budget

An operation now starts when it fits the disk's and the server's `WindowBudget`. Nothing else sets a pace. Admission only orders
resyncs, and the disk scheduler's share protects guests on a saturated disk. Reservations for a future start are gone: a refused
disk retries after a random 0–6 ms, which shares the server's budget without a queue.

`bench/resync_storm.py`, where the dirty blocks need 3.9 s at the limit. The new run shared its machine with other work (load average above 13 at its start).

| Design | All healthy | Mean time degraded | Guest p99 in the resync |
| --- | --- | --- | --- |
| Admission window, three runs | 9.4–9.6 s | 3.2 s | 1.0–1.2 times that before the freeze |
| **One budget**, one run | 5.7 s | 1.6 s | 19.5 ms, against 6.0 ms before and 7.9 ms after |

That misses the target of 10 ms more by 3.5 ms. Beside three guests that saturate disks of 200 IOPS, 200 dirty blocks now take 1.9 s.

## Pacing guests to a target

| Option (only the first and the last were built) | Result |
| --- | --- |
| None | At half the speed and depth 1,024, 48 MiB were unfinished after 100 s. At depth 16 the resync ends, but the rejoin waits for the target's backlog: 3.0 s at 70%, 10.3 s at 50%. |
| Delay each acknowledgement by the source's latency | A closed loop keeps the source saturated with half its depth, so nothing slows down. |
| Make writes wait for the target's reply | They must queue on the host without credit, where a copy can overtake them and then be overwritten by older data. |
| **Hold new writes before they are submitted** | All three cases converge, and at depth 16 no wait reaches 2 s. A held write has no sequence yet, so no ordering rule changes. |

A write is held while the target lags by more than it stores in 500 ms. It is not held if the target has been silent for 250 ms, or
stores under a quarter of what the source stores per second of work. On real daemons with disks of 100 and 70 MiB/s, 100 MiB took 16 s under a
saturating guest, whose longest wait was 726 ms.

The first test of this passed without any pacing: 24 MiB were copied before the target's 64 MiB of credits overflowed.

**Limit.** The host sees its own share of a target, not the target's capacity. If neighbours leave it under a quarter of what the
source gives it, the guest is not paced.

## Learning the bandwidth

| Option (only the last was built) | Against |
| --- | --- |
| A longer measurement at formatting | Burst allowances last up to minutes. |
| Bytes per busy second | A disk with a burst allowance answers 20% of its rate at the burst speed. |
| The rate while requests wait in the scheduler | A resync's 2 MiB can fit the device window and still take the whole disk. |
| **The median of five 250 ms intervals in which the device has a queue** | A disk that is saturated by small operations shows less than its bandwidth. |

With disks limited to 60 MiB/s and formatted as 500 MiB/s, a resync alone took 98% of the first second, and then 22, 18, 21, 19, 19, 19, 19 and 20%,
with the store's metadata, sampled on a busy machine. The servers learned 58 and 59 MiB/s.

A learned value lasts for 10 minutes after the last saturation. The first version needed an unsaturated interval for its base latency, and
learned nothing on a disk that was saturated from its mount. It now starts from the latency at formatting.

### Recovery from a fault

After a `slow` fault of 4.5 s the estimate stayed at 9 MB/s, and repairs ran at 1.8 MB/s. At 20% load, a recovered disk and one with a burst allowance answer equally fast.

| Option (only the last was built) | Against |
| --- | --- |
| Raise the estimate gradually, or keep it for less time | A throttled disk saturates only at five times its bandwidth, so the 20% would be exceeded most of the time. |
| Tell latency from queueing while learning | Throttles that refill in slices look like added latency, and it misses a limit that is lifted. |
| **Compare the mean rate since the saturation with the learned value** | It needs load, so the server reads at depth 1 until the mean is twice that value, or three reads were too slow for that. |

A saturated disk has no allowance left, so a throttled one cannot pass this test. One that reads much faster than it writes can. If it saturates again within 3 s, it is not probed for 10 minutes.

## Reconciliation

Its write-back is an ordinary ordered write, which guest requests can wait for, so it must not wait for the budget. As a background
copy it could land after its source was ejected and a guest had read the other version. So it pays in advance, by a background read that announces it.

| Charge, in the simulator at 20 MiB/s | Busiest second at the device |
| --- | --- |
| Three times its length: read, journal, in place | 24.3% |
| Six times | 20.4% |
| **Six times, and only after the hash pass** | under 20% |

The excess is the store's write-back, which collects megabytes and issues them at once. It can still coincide with another volume's hashes.

## Long requests

| Case | Cause | Before | After |
| --- | --- | --- | --- |
| Discard of an empty 500 GiB on 10 ms disks | The store applied 1 GiB per loop iteration, and event batching slept between iterations. It showed only after seconds of a neighbour's load. | 1,712 ms and an ejection | 22 ms |
| `nbdinfo --map`, a neighbour's longest wait | Each request listed its whole range for a reply of 8,192 extents, and each run cost several scans of a bitmap. | 1.5–2.2 s | 26 ms with 262,144 extents |
| `qemu-img compare`, 50,000 extents | It asks for one extent at a time, and each request listed all the rest. | over 600 s | 18.5 s; `qemu-nbd` takes 14 s |

An NBD session now lists twice what its last full reply described, from 256 KiB to 1 GiB. That needs no change of the wire protocol.
