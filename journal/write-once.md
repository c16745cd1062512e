# Writing overwrites once

**Problem.** Format 1 wrote a large overwrite in place, in parallel with its record. With checksums that is unsafe: if only the data
lands before a power loss, no stored checksum matches it. Calling that corruption fails reads after an ordinary crash, and accepting
it lets corruption through. So format 2 first sent overwrites through the journal. That cut 1 MiB overwrites from 408 to 239 MiB/s
end to end, and held the goodput under a bandwidth limit at 78-84% of the capacity.

A write that is acknowledged after one round has written its data in that round. The disk may reorder that data before anything
else, so it must not land on the old data. One round, one copy and checksums together therefore need a new location.

| Design | Rounds | Covers | State |
| --- | --- | --- | --- |
| Journal | 1 | Everything, twice | Used for the other overwrites |
| Record first, then in place | 2 | Every aligned write | Used for background writes; `experiments/checksum_layouts/record_first.patch` for guests |
| **Relocation of an extent** | 1 | Whole extents, and sequential writes of 64 KiB or more | Kept |
| A second extent per offset, with a choice per unit | 1 | Every aligned write | Not built: doubles the space or needs compaction, which costs three transfers instead of two |
| Record first while the disk is fast, with the journal as a hedge | 1 + a timeout | Every aligned write | Not built: two rounds whenever it gains anything |

## Results

One store on ext4 on a shared machine, sequential overwrites of 256 KiB, three alternating runs (`bench/store/compare_layouts.py`).

| Design | IOPS at depth 32 | Median at depth 1, µs | Disk bytes per byte |
| --- | --- | --- | --- |
| Format 1 | 3,829 (3,284-4,087) | 307 (303-393) | 1.00 |
| Journal | 2,037 (1,898-2,419) | 541 (487-745) | 2.05 |
| Record first | 3,580 (3,396-4,462) | 508 (365-606) | 1.04 |
| **Relocation** | 3,484 (3,436-4,233) | 397 (344-504) | 1.03 |

Both write-once designs have the same throughput. Relocation is kept because two rounds can pass the request deadline in a burst. Its price
is a feature bit, and that random overwrites of part of an extent are still written twice: on a 4.6 TB disk, all those under 1 MiB.

End to end, 1 MiB overwrites through vhost-user gave 317 (301-371) MiB/s against 347 (321-353) at 4ed11a3, and in a second series 499 (393-539) against 502 (376-543).
In the 72 simulated cases with a
bandwidth limit, which use whole extents, none now misses the goodput target. Three miss the bound on a busy volume's wait; 26 missed a target before.

## Inside the design

- **Staging.** A 4.6 TB disk has 1 MiB extents, and guests rarely send aligned writes of that size. Without staging the gain would
  exist only on disks up to 1.2 TB. A staged write is a journal write whose payload lies in the new extent, so a stream that stops
  needs no merge: the cache already holds its data. The relocation merely makes the write-back unnecessary.
- **Writes behind a relocation in flight** cannot wait for it, and replay may find them without it. Their records name both extents.
- **Freed extents are not trimmed** while relocations go on, up to the journal's size, and are reused first. Punching holes blocks a
  file on ext4.
- **Small overwrites** stay in the journal, which [matches the raw disk](store-layout.md) for 4 KiB writes.

## Requests that arrive in frames

A guest's 1 MiB arrives as four frames. On a 4.6 TB disk the first covered no whole extent and continued no stream, so a random overwrite went through the journal. A sequential one took a record and a write per frame.

- **A frame at an extent's start begins a relocation,** unless the replica's last such frame was not continued to the extent's end. A flag in the frame would be exact, but changes the protocol.
- **Adjacent direct writes of one [commit](group-commit.md) share a disk write** of up to 1 MiB. That needs the delayed commit, so it is [only a patch](../experiments/group_commit/README.md).
- **Replaced extents start a checkpoint at 128 MiB** instead of 32.

`bench/full_volumes.py` at depth 8 on ext4, on four cores of a busy machine, before disk format 5. Medians (ranges) of three alternating runs; operations and bytes cover both replicas.

| 1 MiB overwrites | Before (7baa88f) | All three changes |
| --- | --- | --- |
| Random: share of the raw disk | 0.37 (0.33-0.49) | 0.64 (0.63-0.85) |
| The same: bytes per byte; durable data and journal writes | 4.08; 8, and 8 write-backs | 2.13; 6.5-6.8 |
| The same at depth 1: median, ms | 2.7 (2.1-2.7) | 2.0 (1.4-2.4) |
| Sequential: share of the raw disk | 0.68 (0.67-0.75) | 0.74 (0.71-0.88) |
| The same: device operations | 19.2 | 11.3 |
| Random 256 KiB, which is still written twice: IOPS | 1,176 (1,088-1,203) | 1,147 (1,134-1,170) |

In a second series, other jobs took much of the CPU time, and the ranges overlap. Random overwrites had 0.60 (0.38-0.80) of the raw disk, 0.36 (0.23-0.63) without combined writes, 0.39 (0.32-1.11) without the commit's wait,
and 0.31 (0.30-0.59) at 2.0.1. Sequential ones had 0.34, 0.47, 0.36 and 0.41. Without a queue at the device, frames are rarely combined.

The product has the first and the third change, and format 5. One series of three alternating runs:

| 1 MiB overwrites | 2.0.1 | Product | Target |
| --- | --- | --- | --- |
| Random: share of the raw disk | 0.41 (0.33-0.43) | 0.72 (0.53-0.75) | 0.7 |
| Sequential | 0.42 (0.41-0.44) | 0.52 (0.43-0.71) | 0.75, **missed** |

Both still take 16.5 device operations. The median of a 4 KiB write at depth 1 was 401 µs (377-565) against 381 (287-762), which that series cannot tell apart.

With all three changes, an import of 768 MiB with nbdcopy had 0.56-1.05 of the raw disk in six runs, with a median of 0.83. The earlier builds had 0.69-0.87, and 0.72. A move is not improved: its window of 1 MiB is the protocol's background credit.

Two first attempts failed. Combining on every disk made a write of 1 MiB take a third of a second on a slow one, and four simulated cases with slow servers missed their limits. So a combined write now takes at most 12 ms at the recent rate.
Combining a move's writes put its whole window into one operation: 203, 336 and 453 MiB/s against 344, 452 and 447. Background writes now stay at 256 KiB.

## Mistakes

- Replay took any poison for an unreadable sector, and so accepted a torn direct write into an extent that held old poison. That
  fault existed for first writes too. Relocations made it common: 7 of about 2,000 crash seeds. Replay now asks whether the read failed.
- Each checkpoint first cancelled all unfinished relocations, and the start of one could trigger the checkpoint. With 4 MiB extents
  that wrote 1.24 bytes per byte. Now only idle ones are cancelled.

Of six bugs planted in relocations, the crash test caught five within 100 seeds. It missed a relocation without the intent of its staged
writes, which got its own test.
