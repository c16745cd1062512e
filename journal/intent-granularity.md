# Granularity of the write intent

**Problem.** After a host crash, reconciliation hashes everything inside the replicas' write intent, within the 20%
limit. A bitmap that is updated in place wants coarse regions (4-64 MiB), because each new bit costs a disk round.
Here each journal record carries its own intent, so a bit is free and only memory and checkpoint size limit the
granularity.

**Method.** `sidewinder-store-benchmark intent` feeds the reference traffic, scattered over whole volumes, to
`IntentMap` and sums the ranges. The counts are deterministic. Hosts clear the intent every few seconds, and never
while degraded. GiB to compare:

| Option | 400 × 256 GiB, 13,000 IOPS, 5 s | 1 × 500 GiB, 100,000 IOPS, 5 s | 400 × 256 GiB, 13,000 IOPS, 600 s |
| --- | --- | --- | --- |
| Fixed 64 MiB | 2,012 | 500 | 74,005 |
| Fixed 4 MiB | 133 | 435 | 12,054 |
| Fixed 1 MiB | 33 | 200 | 3,606 |
| Fixed 64 KiB (unbounded memory) | 2.4 | 17 | 272 |
| 64 KiB, doubled above 16,384 set bits | 2.4 | 500 | 7,871 |
| **64 KiB, doubled above 32,768 words of 64 bits** | 2.4 | 61 | 345 |

**Wrong guess.** The first version kept one map entry per bit and doubled the size at a limit. I expected it to
degrade gradually. Scattered writes do not merge until a bit covers about `volume size / limit`, so the map jumped
from 64 KiB to 32 MiB at once, and a hot volume was compared in full.

**Choice.** Words of 64 bits, each with the highest write sequence. A word is the unit of clearing and takes 32 bytes,
so a replica's entries take at most 1 MiB. Volumes up to 128 GiB always stay at 64 KiB.

**Costs.**
- An overwrite can bypass the journal only where its intent is already durable, which is rarer with fine bits.
  Sequential streams therefore set intent ahead of themselves (up to 128 MiB). Large *random* overwrites of cleared
  ranges are written twice.
- A checkpoint stores at most 32,768 ranges per replica, and fewer on a disk with many replicas. Beyond that it widens
  them, which matters only if the server restarts as well.
