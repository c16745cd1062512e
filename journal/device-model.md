# One model of a device, and one fair queue

## Problem

Release 2.0.1 had four estimates of a device's capacity, and probes, group commit and ejections all depended on its guess whether a latency was a queue. On a nearly full device the guess failed, and
[the overload outlasted its cause](overload-collapse.md). This is the server's part of [the proposal](overload-redesign.md), and [the host's rules](ejection-rules.md) are the other.
The old code is in [experiments/device_window](../experiments/device_window/README.md).

## Result

"New" has the host's new rules too. The new server was never run with the old host, which needs the old report.

| Simulator | 7baa88f | New |
| --- | --- | --- |
| Burst grid, of 280 | 280 | 280 |
| Overload matrix, of 324 | 323 | 318 |
| Saturation cases, of 60 | 17 | 38 |
| `thaw`, longest wait in five seeds, s | 1.0-13.7 | 1.0-1.7 |
| `slowdown-disk` | 3.2 | 1.3-1.4 |

These runs precede the last changes. After them, the matrix passed 323 and the burst grid **279**: a step to a median of 100 ms directly after an overload waited 5.5 s and ejected three replicas. That is open.

`bench/saturation.py --resources loop-device` had one run of the shipped window, on four cores that builds also used. [The baseline](saturation-baseline.md) has two runs, with a shorter timeout and an older store.

| Loop device | Baseline | New |
| --- | --- | --- |
| 0.85 C: longest wait, s; healed, s | 0.6-0.7; 5-7 | 0.62; 16 |
| 2 C: false ejections | 18, 11 | 0 |
| 2 C: longest quiet wait, s | **6.6, 7.8** | **8.4** |
| 2 C: healed, s | **Over 60** | **Over 120** |
| 0.5 C after it: p99, ms | **1,191, 1,762** | 143 |

So two cells still fail. The quiet wait was 0.8 s in a run with 20 s of resync, and the 8.4 s are not diagnosed. The resources `disk` and `real-disk`, and the mass freeze on a real disk, were not run.
The real thaw on a shared device passed once and failed once, both on busy cores.

**The size is a miss.** The window, the meters, the scheduler and both probers had 1,861 lines and 53 named constants, and now have 1,605 and 44, with the new time account. The window alone fell from 706 and 25 to 406 and 15.
The proposal's 200 lines failed as described below. The three bandwidth classes, 343 lines, remain.

What did change is the dependency: a wrong guess now only makes the window too large or too small. Probes follow the measured latency, and the host reads where a write has waited.

## The rules of the window

Reads and writes have a window each: what the device delivers within its base latency plus 50 ms. The base latency is the lowest recent mean. A wait of the disk's thread for a CPU is no sign of a queue, and counts
towards the base latency only while the disk is not saturated.

| Observation | Conclusion |
| --- | --- |
| No operation completes, nor an earlier one on another disk of the server | The base latency is that long, unless the next to complete started together with the last. |
| Operations complete out of order | The latency is random, and up to 175 ms of it are no queue, unless its mean exceeds 375 ms. |
| The mean exceeds 375 ms, and an operation of the last 4 s took less than half as long | All beyond 300 ms is a queue, whatever the other rows show. |
| Write-back passes an earlier durable write | Nothing: a cache can complete it. |
| The server's load has fallen by 40% or more, and five eighths of the latency would remain at no load | There is no queue, and the window reopens. |
| Both have fallen | There is a queue. Once that has held for 1 s, the rows above no longer apply, since other servers may share it. |

Every 2 s, all saturated disks of a machine lower their windows to a quarter for one round trip, to test for a queue.

Writes may join a journal batch up to 128 KiB beyond the window, or [512 KiB if other traffic has closed it](write-back-window.md#waits-of-3-11-s-after-a-thaw).

The fair queue has these further rules:

- A volume's reads and writes take turns by their backlogs, at most 8 to 1. While a disk's reads take under 150 ms, it always accepts four of up to 64 KiB.
- Write-back has a window of its own (`WriteBackWindow`), and on a raw device it also takes turns with the volumes.
- A background copy that a guest's write must follow goes first.

## Where the proposal was wrong

| Proposal | Built | Why |
| --- | --- | --- |
| Rates as one cost | Operations and bytes | On paper: equal devices differ by 4.7 to 13 times in cost per second when request sizes differ, and four times eject. The window and the queue do use the one cost. |
| A sustained rate from 10 minutes | From 400 ms, or a probe | On paper: when both replicas get a limit, the queue forms at the slower one, and the other keeps its stale rate. |
| The base latency is the lowest mean of 4 s, with no state | A test by less load, and a state for a standing queue | On paper, a step would take 4 s to learn. Without the state, see the first and the last step below. |
| One budget per `st_dev` | The server's total load in each test | A controller's limit and the simulator's have no common `st_dev`. |
| Write-back's weight rises with the fill | A fixed weight, and the writers' weights once the store is full | Weights by the number of held writes left a quiet p99 of 966 ms at 980 and 1,231. |
| A token that is offered, and extended after 300 ms | A flag for volumes above half of the mean load. The host waits 300 ms without it. | A starved server would answer the second poll too late. |

## Steps

Each row is measured after the one above it, with one seed. Rows marked G also had [group commit](../experiments/group_commit), which was not shipped.

| Change | Effect |
| --- | --- |
| A window each for reads and writes, since a throttle queues them apart. If 60% of the load takes 80% as long, that is the base latency. | Each took the other's queue for its base, which rose from 17 to 697 ms in 7 s. Quiet p99 1.7 s, and a false ejection. |
| After less load has lowered the latency, only a drain may raise the base | Quiet p99 107 ms in that case. Goodput under an IOPS limit was 2.0 times the limit, against 7.5 before. |
| A write may join an open batch of up to 128 KiB beyond the window | 8.5 times. Without counting the write's own size, 7 of 24 cases missed a target. |
| Tests use the server's total load. A wait behind another disk's earlier operation is no silence. Initial windows are divided among the disks. | 24 disks behind 200 IOPS: from 28 and 30 false ejections to none, and a quiet p99 of 414 and 701 ms. 2.0.1 has 1,280 and 1,064. |
| A test before a step; more samples in the averages at a high load | Misses among 24 hard burst cases: 7, 5, then 2 |
| Only the operation at the head shows a queue, by number and not by time | The first burst at 300 ms after a random latency waited 516 ms instead of 3,555. Stragglers had counted as saturation. |
| G: the threshold is halfway between a queue's prediction and none. Progress probes count as no load. | 0 of 24, but 31 false ejections on 24 disks: half of their queue was probes that no disk saw move. |
| G: probes publish their progress. Reordering replaces jitter, which a growing queue has too. | No ejection on 24 disks, and 1 of 24 burst cases |
| A load that implies under 28 operations per second is no queue | A disk at 1.1 s with 10 writes per second no longer holds them for 757 ms. A minimum window for that rate was tried first, and kept the load from ever falling far enough for a test. |
| A drain extrapolates the base latency to no load | After a freeze, a base of 453 ms fell to 29 in one drain. It had fallen from 456 to 223. |
| **A queue that has been proven for 1 s stands:** silence and reordering then show nothing, until a drain proves nothing | Real loop device at 2 C, four servers: the longest quiet wait fell from 4.2 to 0.8 s, false ejections from 4 to 0, and the p99 after the overload from 4,563 to 107 ms. |
| Reads and writes that both meet a queue take turns by their backlogs | Mixed cases of the matrix that missed: from 5 to 0. Reads had taken half of the slower replica. |

**The simulator had hidden the largest fault.** It passed `thaw` from the third row on. A trace of the real throttled device showed two things that it lacks: other servers' bursts of over 1,000 operations cause long silences,
and single writes pass the whole queue in 4 ms. Each server took the first for a step in latency and the second for randomness, and the queue grew to 2.5 s.

**A regression that only real processes showed.** Two equally starved servers ejected each other in four of four runs. One that had not run for a second, and had stated no lag yet, reported a rate of 0.
The first guess, a false backlog of the disk, was wrong. Rates now cover twice the last wait for a CPU, and three of three runs passed.

Write-back first lost every turn to the writes that joined a batch, and the store filled. Letting it save 32 operations of credit cut the goodput of a burst from 7.3 to 2.3 times the IOPS limit, and 2 operations to 5.8. It saves 2.

## Background traffic

It gets a sixteenth of the cost, and at least one request per 500 ms, while guests wait for a saturated disk or the server lags. The disk then admits one resync at a time, and a replica that was ejected as slow only after 60 s.
These rules were not measured by themselves.

**Without `disk_bandwidth`, a rebuild still gets 6.5%, and 15% is impossible on an idle disk.** Take a device of speed S, and the same one behind a throttle of S/2 that grants 100 ms in advance. A fifth of the second is 0.1 S in each second,
and the throttle passes that much at full speed. So no traffic within the promise tells them apart, and any safe rule gives the first at most 10%. Guests could show more, but those that show 80% make the rebuild yield anyway.
The bandwidth classes stay because they see a queue of 2 ms, where the model needs 12, and the 20% depend on that.

## Hot disks

A disk file counted as hot whenever its guests waited, and an idle file of the same device reported no latency at all. Each disk now reports the mean latency of all its device operations, probes included.
It is hot only if that is twice the median of the server's disks without a queue, and a target's must be half of the source's. A freeze or a resync restarts the 10 s.
The window's own state was not used: it ignores queues under 50 ms, and [eight reads of 20 ms](automatic-moves.md#hot-disks) are worth a move.

## Finds of an independent model tester

**Four limits of the scheduler's tests had been raised with the new window.** Two still failed at their old values.

| Check | Limit | Was | Cause and fix |
| --- | --- | --- | --- |
| Queue time at the start of a burst on a disk of 300 ms | 450 ms | 558 | The window that had opened during the silence closed at the first completion, unless the latency was a step. It now stays open after a silence of 200 ms. |
| A quiet stream at the start of an overload | 120 ms | 130 | The initial window was added to the learned one. It is now a minimum. |

**`thaw` passed by the luck of its three seeds.** A trace of the requests that waited showed two causes. The device is shared by 64 disks, most of whose guests skip the window. So those disks saw no waiting guest, and
their resyncs kept the full rate. And the latency then stayed above every window's target, which left the busiest volume one or two reads at a time: fewer than the four of a quiet volume, and too few for its 14 per second.

| Change | Seeds that missed | Longest wait, s |
| --- | --- | --- |
| None | 3 of 12 | 4.5 |
| The two fixes above | 3 of 12 | 3.1 |
| Those, and a disk with a backlog is always contended | 5 of 12, four by not healing | 4.4 |
| Instead: if a guest waits on any disk of the server | 2 of 12 | 3.8 |
| Instead: if it has a guest request at the device | 1 of 12 | 2.0 |
| Instead: four small reads beyond the window | 6 of 18 | 3.4 |
| **Shipped: the last two together** | 0 of 18, and 0 of 12 new seeds | 1.2 |

**That costs resync time.** The real thaw on a throttled loop device, on six busy cores, healed after 22 s with a longest wait of 0.8 s before the change, and after 53 s with 1.6 s beside it, in one run each.
Another run after it waited 1.0 s and had not healed after 38 s. So real processes have not confirmed the gain, and the change stays for the simulator's waits.
A background request per 100 ms instead of 500, while no guest is queued, passed 12 simulated seeds with at most 1.3 s. Its only real run, on overloaded cores, waited 3.5 s and had not healed after 50 s, so it was not shipped.

The burst grid still misses the same one of 280 cases, now with 2.2 s and no ejection. The window of writes learns the new latency at once and raises the server's load from 70 to 1,200 operations.
The window of reads tests its queue by that total, so it stays at 12 operations until the next drain. An unchanged latency under the higher load was not taken as a refutation, since Linux throttles reads and writes apart.

On real processes, 32 freezes cost at most 1.1 s: SIGSTOP, `fsfreeze`, all disks or one, a dropped link, and a second replica of three, on both front ends, idle and saturated, with reads or writes alone.
Loop devices that Linux throttled to 400 writes per second had 1 to 6 false ejections in each of three runs with the old design, and none in six with the new one.
A wrong guess: steps of `fault slow` up to a constant 900 ms seemed to show false ejections, in both designs. But each command restarts the delay of the held operations, which is a freeze of that length.

## Not done

- Two disks behind 400 IOPS, with four volumes at a depth of 1,024 writes, give a quiet volume a p99 of 0.5 to 1.1 s. That is not diagnosed.
- Journal markers per request still rise with the latency, and messages and polls with an overload, so the `work-*` cases of disks fail.
- Several cases of the burst grid pass with little margin: changes that should not matter have moved their longest wait between 1.6 and 2.4 s.
- A step to a long latency directly after seconds of saturation is learned only at a drain, up to 3 s later.
- A disk that takes over 50 ms per write sends no capacity probes, so only its guests can show that it is the faster replica.

## Later

[Two regressions and a deleted test](base-latency.md) changed the base latency again.
