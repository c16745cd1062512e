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

## Mistakes

- Replay took any poison for an unreadable sector, and so accepted a torn direct write into an extent that held old poison. That
  fault existed for first writes too. Relocations made it common: 7 of about 2,000 crash seeds. Replay now asks whether the read failed.
- Each checkpoint first cancelled all unfinished relocations, and the start of one could trigger the checkpoint. With 4 MiB extents
  that wrote 1.24 bytes per byte. Now only idle ones are cancelled.

Of six bugs planted in relocations, the crash test caught five within 100 seeds. It missed a relocation without the intent of its staged
writes, which got its own test.
