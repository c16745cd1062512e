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
