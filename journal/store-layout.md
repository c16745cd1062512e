# Store layout: journal or in place

**Problem.** A write must cost one disk round, also when it allocates space, sets write intent or hits a hot block,
because in the reference burst (median 20 ms, p99 300 ms, maximum 900 ms per operation) two or three serial rounds
pass the request deadline. It must also advance the disk's write mark, and stay near the disk's throughput.

**Options.** Both were built behind one benchmark interface.

- *Journal* (`src/store`, [disk format](../docs/disk-format.md)): one record carries data, allocation, intent and
  sequence. Batches complete independently and are written in place later. Large writes bypass the journal.
- *In place* (`experiments/in_place_store`): independent durable writes, extents zeroed in advance, a 4 MiB intent
  bitmap written before the data, and a mark record per loop iteration beside the data. It has no checksums, metadata
  or error handling, which flatters its CPU and recovery figures.
- *Raw* is the roofline: one durable write per request, with no metadata and no ordering.

**Method.** `bench/store/compare_layouts.py`: one thread, a fully written 4 GiB file on ext4 on a virtio disk, 2 GiB
of volumes, queue depth 128 (32 for 64 KiB and larger), three alternating runs of up to 3 s (burst: 10 s). Builds and
other benchmarks shared the machine (load average 70-140 on 32 cores), so compare within a row. Cells are median
(range). The runs precede the last change to write-back below; after it, 4 KiB overwrites of 1 GiB gave 45k (45-47)
IOPS against 46k (41-49) raw.

| Workload | Raw | Journal | In place |
| --- | --- | --- | --- |
| 4 KiB random overwrite, k IOPS | 43 (41-45) | 44 (39-44) | 28 (27-30) |
| 4 KiB random first write, k IOPS | 46 (40-48) | 47 (42-48) | 2.5 (1.9-4.5) |
| The same over 500 GiB of a new sparse file, k IOPS | 8.8 (8.3-9.7) | 26 (20-30) | 5.6 (5.5-7.1) |
| 512 B random overwrite, k IOPS | 34 (32-36) | 31 (26-33) | 26 (25-29) |
| 64 KiB random overwrite, k IOPS | 12.7 (12.2-16.3) | 7.9 (6.5-10.0) | 7.7 (5.8-9.1) |
| 4 KiB write at depth 1, median µs | 207 (203-4,000) | 227 (174-4,000) | 256 (223-266) |
| Sequential overwrite, MiB/s | 1,080 (987-1,417) | 1,012 (985-1,397) | 969 (889-1,074) |
| Sequential first write, MiB/s | 1,165 (1,148-1,643) | 994 (902-1,165) | 308 (5-336) |
| 4 KiB random read, k IOPS | 102 (98-108) | 94 (91-96) | 101 (92-102) |
| Sequential read, MiB/s | 1,494 (1,493-3,296) | 1,697 (1,382-1,844) | 1,789 (1,620-2,757) |
| Reference traffic, k IOPS | 65 (52-73) | 46 (44-61) | 55 (42-62) |
| Burst at 5,000 IOPS, write p99, ms | 319 (302-319) | 357 (340-361) | 1,678 (1,242-1,694) |
| Burst, longest write, ms | 905 (903-906) | 903 (902-906) | 2,287 (1,833-2,542) |
| Disk bytes per byte: 4 KiB; 512 B; sequential; reference | 1 | 2.0; 24; 1.0; 1.64 | 1.05; 1.5; 1.0; 1.03 |
| CPU per 4 KiB write, user + system, µs | 1.0 + 8.2 | 6.1 + 8.0 | 2.4 + 9.9 |
| Recovery after a crash under 4 KiB writes, ms | - | 201 (141-282) | 0.4 (0.3-0.6) |

**Choice: the journal.** In place breaks the 2 s promise in the burst, since intent and overlapping writes cost serial
rounds. Its first writes wait for hole punching, which is unusually slow on this file system (mounted with `discard`).
It wins on bytes written, on recovery time and, within the noise, on the reference mix at saturation.

## Decisions inside the journal layout

- **Valid bits instead of zeroing.** 64 bits per extent make first writes and discards metadata changes. On a new
  sparse file, 297 MiB of random 4 KiB writes over 500 GiB took
  356 MiB, journal and table included. Deleting that file took 70 s here, so the comparison script leaves it out.
- **Extent size by disk size.** Scattered first writes use up 1 TiB of 1 MiB extents in minutes, while 256 KiB extents
  would need over 10 GB of memory on a 110 TB server. At most 5 million extents per disk serves both.
  `sidewinder-store-benchmark scale`, allocated in random order: 17 × 250 GiB (4.56 TB) mounts in 0.8-1.0 s and takes
  144-156 MiB, or 32-34 MiB per TB; 2 × 500 GiB on a 1 TiB disk mounts in 0.9 s and takes 120 MiB.
- **Retry instead of rollback.** A write that returned EIO may be on the medium and appear at the next replay.
  Repeating it until it succeeds keeps memory and disk equal, with no undo code.
- **Segment markers.** With holes in the journal, a mount cannot stop at the first invalid batch. Scanning a fixed
  window ahead would read 32 MiB per mount; markers cost one parallel write per 4 MiB.

## Tuning, each change alone

| Change | Result | Kept |
| --- | --- | --- |
| XXH3 through `xxh_x86dispatch.h` | 2.8 to 34 GB/s at 4 KiB; sequential writes from 59% (one run) to 94% of raw | yes |
| CRC-64 from ISA-L | 31 GB/s, but linear: sectors that carry the same CRC would hide a torn batch | no |
| Direct writes from 64 KiB instead of 128 KiB | 64 KiB: 7.7k to 8.6k IOPS, amplification 2.0 to 1.4 | yes |
| Direct writes from 32 KiB | 32 KiB: 12.7-15.7k against 14.5-16.0k IOPS | no |
| Holding a batch up to 1 ms while two are in flight | At 20k IOPS, amplification 2.5 to 2.25; same CPU and latency | no |
| Checkpoint every 64 MiB instead of 16 MiB | 43.6k to 44.1k IOPS | no |
| Write-back concurrency of at least 64 instead of 4 | 43.6k to 44.7k IOPS; would flood a slow disk | no |

## Mistakes

- Write-back concurrency first grew with the square of the cache's fill, to 2,048. That capped a disk with 300 ms
  latency near 6,000 writes/s, below the hottest volume of the burst benchmark, and it slowed down exactly when
  requests waited for a full journal. It now grows with the fill of the cache or the journal, to twice the outstanding
  writes.
- Deleting a replica released all its extents in one call. Releasing 500 GiB takes 1.2 s with 256 KiB extents and
  250 GiB takes 0.2-0.3 s with 1 MiB extents, which would look like a stall. Deletion now releases 2,048 per step.
- A read checked only the latest overlapping write for a pending retry, and missed a failed write below it. The
  store's own model allowed that; the whole-system simulation found it.

The crash test catches each of 14 planted bugs within its 100 seeds: a missing flush (three places), confirmation,
range lock, stored verification, quarantine, intent check, padding, cache check, failed-write check or payload
checksum, a volatile marker, and a wrong mark.
