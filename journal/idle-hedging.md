# Hedging on nearly idle volumes

## Problem

Hedges should add under 10% to the reads in a burst, and a read should take at most 50 ms in a freeze. Busy volumes met both. A nearly
idle volume has no evidence that its disks have become slow. It hedges after 25 ms, and 42% of the reference delays are longer.

All figures are from `bench/burst.py --variants idle-both-sides idle-one-side`: 400 volumes at 48 IOPS in all.

## First attempt: the host's own samples

With `--hosts 10 --idle-writes 1500`, one run each:

| | Hedged, both sides slow | One side | Guest p50 / p99 with both slow |
| --- | --- | --- | --- |
| Before | 66% | 19% | 30 / 340 ms |
| The budget expires (in 5 s here, now 10 s) | 28% | 8.1% | 35 / 411 ms |
| Also: an old estimate yields to one sample, and writes stand in for reads | 13% | 4.3% | 35 / 415 ms |

The default run is shorter, has more first reads, and still hedged 21-29% and 8-12%. Waiting 40 ms instead of 25 would remove a third
of those hedges, and leave no slack for the 50 ms.

These rules also broke the 50 ms, which no benchmark showed. Scripted simulations of a freeze on an idle volume found three cases:

| Before the freeze | Read, then | Rule now |
| --- | --- | --- |
| Writes take 40 ms, and reads are fast | 326 ms | Writes only rank replicas. |
| A burst ended while the volume was idle | 326 ms | Without a read in the last 2-4 s, the host's samples do not delay a hedge. |
| The other replica has just thawed | 335-401 ms | A reply that lost to its hedge, or took over 1 s, does not count toward the peak latency. |

## Options: evidence from the servers

With `--hosts 27`, on a busy machine. Each value is one run; a run has about 400 reads per variant, so one hedge is 0.25%. "Probes" are all
probes of both servers while both sides are slow. The variants are in [experiments/latency_reports](../experiments/latency_reports/README.md).

| Design | Hedged, both sides slow, % | One side, % | Probes | Remark |
| --- | --- | --- | --- | --- |
| First attempt | 20.5, 17.6, 15.9 | 6.6, 10.5, 7.1 | 3,300-3,600 | |
| The three new rules, and no reports | 32.6, 33.0 | 11.1, 8.6 | 3,100-3,600 | A new host with 1.0.0 servers behaves like this. |
| Reports change only the hedge delay | 2.6, 0.5 | 9.6, 6.5 | 3,500-4,100 | The best case of a poll before each hedge, which comes too late to route. |
| One value per server | 3.0 | 1.0 | 3,500 | A freeze beside slow disks cost a read 326 ms in the simulation. |
| One value per disk | 1.9, 1.3 | 0.7, 0.7 | 3,500-3,600 | |
| Also: a change makes the other disks measure themselves | 2.1, 2.0 | 0.7, 0.4 | 3,800-4,300 | |
| **Also: a poll for a write starts no read probe** | 2.1, 2.7, 2.5 | 0.2, 0.2, 0.2 | 3,100-3,300 | The second run has 400 hosts. |

The guests' p50 with both sides slow was 31-35 ms in every run, and their p99 285-449 ms with no order among the designs.

## Choice

A host keeps one `WatchReadLatency` request outstanding per replica; [the protocol](../docs/wire-protocol.md#read-latency) has the rules.
Each disk reported about once per transition: 148 reports for the 144 transitions of a run.

- **Only a disk's own read probes set its value.** Completions of guest operations would be free, but after a thaw they are all late,
  and reads are too rare on an idle disk. They only start a measurement.
- **The hedge waits only if every in-sync replica is reported slow.** One wrong or outdated report therefore never delays a hedge.
- **Neighbours are notified, although the benchmark shows no gain.** Its disks each get a write about once a second. A disk without any
  operation needs the notification to learn of a burst, and of its end.
- **The host keeps its peak latency rule.** A device that caches the probed block would never be reported.
- **One estimator.** `ReplicaHealth` had a geometric mean that moved faster than `MovingMedian`. The reports now cover sudden changes, so
  it uses `MovingMedian`, and calls `pow` for no read any more.

## Costs and limits

- The measurements took about 900 probes in a run that saved about 90 hedges. The probes are 4 KiB and grow with disks and transitions,
  not with volumes. Skipping read probes in polls for writes brings the total back to where it was. So hedges fell, and device
  operations did not.
- If both replicas are slow and one then freezes, a read waits eight times the reported latency, 160 ms for the reference tails.
  The same holds between the end of a burst and its report.
- On fast disks the cost is within the noise of three alternating 2 s runs of `bench/data_path.py`. Writes per core were 21.1-21.6 k before and
  21.0-24.2 k after. Reads per server core were 83-100 k and 80-89 k.
- Busy volumes hedge less too, in one short run with 27 hosts: 1.3% with tails on both sides, 0.8% on one side, 3.8% at a constant
  300 ms and 3.0% with pauses. Earlier runs had 2.4-5.2%.

## Wrong guesses

- Asking the servers was first rejected on paper, because their estimates would lag for seconds at two operations a second. Probes
  remove that lag.
- The first full-size run showed 2.5%. Reading 400 hosts' counters takes about a second, and the peak load still ran meanwhile. The
  benchmark now pauses the load first.
- A hedge delay of at most 400 ms seemed to fit the 2 s. It does not after a restart with three replicas on 300 ms disks, two of which go
  silent: 31 of 381 scripted cases missed it. `BoundedWaitTest` reads only cached or unallocated blocks, and starts before any report.
  A read that has waited for an attach, or needs a write-back, is now hedged after 25 ms (`RestartSweepTest`, at most 1,981 ms).

## Upgrade from 1.0.0

Two servers and two hosts were replaced one at a time under checked load, servers first and hosts first. Each mixed state had a burst on
both servers and a freeze of each. There was no wrong read, no error, no protocol error and no ejection in a burst. The longest read in a
freeze took 151 and 376 ms while both hosts were old, and 28-50 ms once one was new. The machine was overloaded, and the old
hosts' freezes followed a burst by 2 s.
