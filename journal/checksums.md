# Checksums of data and bad blocks

**Problem.** One flipped bit in a replica was returned to guests and spread by moves. One unwritable block filled the journal
and prevented the next mount. Checksums must also reveal lost and misdirected writes, so they cannot be stored beside the
data. They do not fit in memory, a write must still take one disk round, and a torn write must not look like corruption.

## Sector or block

A checksum per 4 KiB block would take an eighth of the space and the cache. It was rejected on paper and not built. A 512-byte
write would have to read, verify and rewrite its block. After a crash in between, the block's other sectors cannot be verified,
unless the completed block is journaled a second time. With a checksum per sector, write-back needs no knowledge of checksums:
it copies a damaged sector like any other, and the mismatch stays. The cost is 0.8% of the disk.

## Two layouts

Both keep a table of checksums on the disk and cache its pages. *Table only* writes the changed pages in each checkpoint.
*Table and log* appends the changes to a log, and writes the pages when the log or the cache is full.

The workloads are those of `bench/store/compare_layouts.py`: one store without a network, 2 GiB of volumes on ext4 on a virtio
disk, three alternating runs of 3 s on a shared machine. The cold rows use a 2 MiB cache, which covers an eighth of the data.
Cells are thousands of IOPS, as median (range).

| Workload | Format 1 | Table only | Table and log |
| --- | --- | --- | --- |
| Reference traffic, depth 128 | 49.9 (48.3-56.3) | 35.9 (35.1-37.3) | 43.5 (37.6-45.5) |
| Reference traffic, depth 1 | 5.1 (4.8-5.2) | 5.2 (4.5-5.3) | 5.2 (5.0-5.5) |
| Uniform 4 KiB writes, cached | 47.3 (45.4-53.4) | 38.8 (33.5-40.7) | 47.7 (45.6-48.2) |
| Uniform 4 KiB writes, cold | 51.3 (50.9-52.1) | 22.0 (21.0-24.1) | 21.6 (20.3-22.5) |
| Uniform 4 KiB reads, cold | 132 (114-147) | 62 (59-76) | 63 (59-77) |
| Disk bytes per byte of reference traffic | 1.62 | 1.77 | 1.64 |

**Choice: table and log.** Neither helps the cold cases, where a read is two operations and a write costs a page read and a
page write. Changes have since got a [compact form](store-admission.md), which lets more of them share a page write.

The first row misses the budget of 10%. A profile showed cache misses in the hash and in the page headers. Prefetching and
separate allocation of the headers, measured together, gave 42.8 (40.5-44.8) against 44.3 (37.3-45.7) in five alternating runs
on a busy machine, and 48.0 (39.6-48.1) against 49.5 (46.9-50.5) in three more. User CPU time per request was still
12.0 against 9.5 µs in the five runs, so the better ratio may be noise.

## Against 4ed11a3

The [figures](past-measurements.md#cost-of-checksums) are of f00b38e, from `sidewinder-store-benchmark load` on fully written files on ext4:
4 s per run on 2 GiB of volumes, and for the cold rows 10 s of writes or 3 s of reads over 24 GiB, six times what the cache covers. That
setup differs from the one above, so its -27% for cold writes does not compare with the earlier -58%.

- **Cold reads** stay at two operations each. The memory budget is a quarter of a byte per 4 KiB block, so no cache avoids that. The thread
  was then short of CPU time: 12 µs per read against 6, of which 7 in the kernel.
- **Cold writes** moved 3.2 bytes per byte against 2.0. Spread over terabytes, no two share a page, and each costs a page read and a page write.
- **CPU time.** On tmpfs at depth 4, checksums take 28% of the user time of reference traffic and the allocator 16%. No other function
  exceeds 6%. The compact changes cut the user time of a uniform 4 KiB write from 5.4 (5.0-5.5) to 4.3 (4.1-4.4) µs, against 3.8 in
  format 1. On reference traffic they gave 8.0 (6.9-9.1) against 6.6 (6.6-7.1), and 4.9 in format 1. Prefetching from the first byte
  instead of 2 KiB ahead gave 7.1 (7.0-7.7) there and 4.6 (4.4-5.2) for the writes, which is within the noise.
- **A write at depth 1** took 182 (164-195) µs against 170 (145-186). It is one durable write, so the store has no round to remove.

A page that misses the cache now keeps the buffer of its read. Zeroing another and merging into it had taken 12% of a cold read's CPU time. Five alternating runs over 24 GiB, on tmpfs
on a busy machine, gave 144 (96-169) against 129 (121-138) thousand IOPS, which is within the noise. User time per unit of the unchanged system time fell from 1.24 (1.17-1.39)
to 1.01 (0.94-1.22). The second operation of a cold read and the page update of a cold write remain.

## Bad blocks

Dropping an unwritable block would lose acknowledged data on a last replica, and keeping it in the checkpoint would cover only
data. A layer below the store that moves the block covers the journal and the metadata too. The same layer turns an unreadable
block into poison, which removed the special case for sector writes from write-back.

## Mistakes

- At first, a torn background overwrite was allowed to leave damage, since its target is stale. Replay now checks each sector
  against its old and new checksum, which also removed the tracking of durable intent.
- After a failed probe, diagnosis first stopped until some operation succeeded. If the only pending operation was on a bad
  block, none ever did. It now skips seven failures.
- Diagnosis delays an error, which then failed requests that had arrived after the disk recovered, in about one simulation of
  15,000. An overlapping request now shares only the error of an attempt that started after it arrived.

Of seven planted bugs, the tests caught six: no verification, log position, torn-write replay, stored remap table, page merge or
lost-write flag. They missed a checkpoint that is written to one slot only, which got its own test.
