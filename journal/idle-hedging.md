# Hedging on nearly idle volumes

## Problem

Hedges should add under 10% to the reads in a burst. Busy volumes met that. A nearly idle one kept its full budget of eight hedges and a
latency estimate from before the burst, so it hedged almost every read that reached a disk after 2 ms.

## Options

`bench/burst.py --hosts 10 --variants idle-both-sides idle-one-side --idle-writes 1500`: 400 volumes at 48 IOPS in all, one run each.

| | Hedged, both sides slow | One side | Guest p50 / p99 with both slow |
| --- | --- | --- | --- |
| Before | 66% | 19% | 30 / 340 ms |
| The budget expires (in 5 s here, now 10 s) | 28% | 8.1% | 35 / 411 ms |
| **Also: an old estimate yields to one sample, and writes stand in for reads** | 13% | 4.3% | 35 / 415 ms |

Hedges on idle disks were nearly free and did cut latency, so the change costs such guests about a sixth. In return a read avoids a
replica whose writes were slow, and thousands of quiet volumes no longer add load to disks that busy neighbours have made slow.

## What remains

The first read of a volume after its disks became slow has no evidence. 42% of the reference delays exceed the 25 ms after which it is
hedged. The shorter default run has more such reads, and hedges about a fifth. Two remedies were rejected on paper:

- Waiting 40 ms would remove a third of those hedges, and leave no slack for the 50 ms that a read may take in a freeze.
- Asking both servers for their disks' latency spends two round trips to save one read on an idle disk. At two operations a second the
  disks' own estimates would lag for seconds too.

**A wrong figure.** The first full-size run showed 2.5%. Reading 400 hosts' counters takes about a second, and the peak load still ran
meanwhile. The benchmark now pauses the load first.
