# Split blocks, block markers and the pace of checksum passes

**Problem.** Snapshots need a block of a new layer to say "my contents are the parent's", and a table with one checksum per block would be an eighth of today's.
Both need checksums that change in whole blocks, although guests write sectors. Up to 2.0.1, a partial write changed only its own sector checksums, and write-back copied the
rest of the block without verifying it. A first write zeroed the rest of its unit.

Unless stated, figures are from `sidewinder-store-simulated-load`: one store on a simulated disk of 20,000 operations per second and 0.2 ms, with 32 random writes in flight over
a prefilled 4 GiB. Time is virtual, so one run per build suffices. "Misaligned" means 4 KiB at an offset of 512 bytes. The baseline is bb4060c.

## Split blocks

A partly written block is completed by a verified read, held until a checkpoint lists its checksums, and then written; see [the format](../docs/disk-format.md#split-blocks).

| Option | Verdict |
| --- | --- |
| Markers per sector, and no split blocks | Not built. It serves snapshots, but no table of block checksums. |
| A journal record for each completed block | Not built. A mount has no journal to append to, so it needs the list anyway, and a full journal could block write-back. |
| Keep a block listed until it has left the cache | The first plan. Hot blocks never leave, so they could fill the list and stop checkpoints. |
| **A list is valid for one write of each block** | Kept. The checksums move to the table when that write starts, since the list overrides them until the next one replaces it, after a flush. |

The first plan also missed a failed flush. It makes written blocks dirty again, and a guest may have split them since. So a checkpoint repeats its list until a flush
has started with no undrained block.

| Change, each on top of the last | Writes per second |
| --- | --- |
| Hold split blocks, and complete both ends of a write with one read | Misaligned: 5,259 → 9,073. Over a hot 16 MiB: 35,679 → 28,083. At depth 1: 4,085 → 3,804. |
| Do not count held blocks as backlog, which had raised write-back's concurrency | Depth 1: 3,804 → 4,234 |
| Hold the whole blocks between the ends too, so that one write has all | Misaligned 16 KiB: 4,669 → 7,851 (baseline 4,310) |
| Lend a full cache 1/64 of its capacity per step of a checkpoint, measured with the previous change | Longest wait on a saturated 300 ms disk: 2.24 → 1.62 s (baseline 1.79) |
| Epochs of 32 MiB instead of 16 | Hot 16 MiB: 31,217 → 30,922. A wrong guess, and removed. |
| List those whole blocks too. Guests split them before the release, which cut the writes into pieces and repeated the list. | Hot 4 MiB: 56,060 → 147,592 (baseline 97,434) |
| Read across adjacent dirty blocks only, and return to epochs of 16 MiB | Hot 4 MiB: 111,432. 512-byte writes: 28 → 24 device bytes per byte on tmpfs, as in the baseline. |

| Result of split blocks alone | Operations per write | Writes per second |
| --- | --- | --- |
| Aligned, at depth 32 and 1 | unchanged | unchanged |
| Misaligned | 3.87 → 2.20 | 5,259 → 9,307 |
| Misaligned 16 KiB | 4.96 → 2.87 | 4,310 → 7,133 |
| Misaligned, at depth 1 | 4.15 → 3.25 | 4,085 → 4,235 |
| Misaligned, at 50 per second | 5.08 → 3.50 | |
| Misaligned, over a hot 16 MiB | 0.57 → 0.37 | 35,679 → 55,329 |
| 512 bytes | 2.04 → 2.11 | 10,063 → 10,039 |
| **512 bytes over 32 GiB, beyond the checksum cache** | **3.02 → 3.85** | **6,869 → 6,418** |

The last row is the price of verification: one more read, of the checksum page, and no second block to share operations with. Its rate understates that, since
part of the work follows the last write. One read of both ends also transfers the blocks between them: 21 instead of 9 KiB for a 16 KiB write.

**CPU time.** Where the CPU is the limit, partial writes are slower. These are three alternating runs of `sidewinder-store-benchmark load` on tmpfs, at depth 128 unless stated,
with split blocks, markers and pacing together. The machine was heavily loaded, so only the direction is reliable.

| Thousand writes per second | bb4060c | Now |
| --- | --- | --- |
| Aligned | 96, 117, 112 | 123, 108, 128 |
| First writes, units of 16 KiB | 56, 49, 46 | 76, 76, 74 |
| Misaligned, at depth 1 | 42, 47, 70 | 37, 58, 59 |
| **Misaligned** | 51, 48, 34 | 41, 32, 47 |
| **512 bytes** | 95, 72, 54 | 65, 47, 58 |
| **Misaligned first writes** | 32, 33, 38 | 32, 25, 30 |

The last three take 3 to 4 µs more user time per write, which misses the goal of 5%. Completing a block in the buffer of its read saved a copy. The remaining profile is flat: lookups in
the map of split blocks, in the cache and in the checksum pages. Keeping the split state inside the cache's groups is the next thing to try. Runs of 1.2 s had exaggerated the loss, since the baseline
left a third of its write-back in the cache.

**Beyond the retention limit.** A block whose checksums are unreadable is retained like one with unreadable data. When no more can be retained, it is written with its other sectors
unverified, and they keep their stored checksums, as in 2.0.1. Failing the write instead would have been a regression. This is the one case in which the table of a protected extent changes by sector.

**Large misaligned writes on a slow disk.** An independent model tester sent 128 misaligned writes of 128 KiB at a time to real servers at a constant 300 ms. They waited 2.17 s and
a healthy replica was ejected, against 0.81 s in bb4060c. Held blocks had filled the cache, and the reads that complete them free nothing. These are the longest simulated waits at 300 ms, in seconds.

| Change, each alone | 64 KiB, depth 128 | 128 KiB, depth 128 | 256 KiB, depth 128 | 16 KiB, depth 1,024 | 32 KiB, depth 128, disk of 1 GiB |
| --- | --- | --- | --- | --- | --- |
| None | 1.81 | 2.12 | 2.17 | 5.70 | 4.40 |
| Hold no whole blocks once a quarter of the cache is held. A wrong guess: it takes more operations. | 3.65 | 3.47 | 3.30 | 4.78 | 4.11 |
| Lend 1/16 of the capacity per step (shorter runs) | | 2.15 | | | 4.40 |
| **Lend 1/32 per step, and a quarter of the group's held blocks per completion** | 1.23 | 1.30 | 2.12 | 1.66 | 4.40 |
| That, and a checkpoint's progress does not fall when it releases newer blocks | 1.23 | 1.30 | 2.12 | 4.75 | 4.46 |

The kept change lets a full cache grow by a quarter instead of an eighth, and changes nothing on a fast disk. The figures vary by tenths of a second with the length of the run.
Two cases remained open until [format 5](format-5.md#misaligned-writes-on-a-slow-disk). No lending affects the disk of 1 GiB, so its journal is the likely limit; bb4060c waited 1.79 s there, and a disk of 2 GiB waits 1.25 s.
Allowing four operations of write-back per outstanding write, instead of two, is untested under overload.

## Block markers

A single secret value per marker was the first plan. But a full 4.6 TB disk already has nine billion sector checksums of 31 bits, so about four of them equal any value, and
would have read as zeroes. A marker is therefore eight different values.

A block that is completed from a marker differs from the disk in sectors that no journal record restores. So the list that precedes its write keeps the marker, and only the
final checkpoint has its checksums. A read in flight has the same problem, and gets those sectors from the completion.

| First writes, markers alone | KiB written per write | Writes per second |
| --- | --- | --- |
| 4 KiB, units of 16 KiB | 19.3 → 9.0 | 17,937 → 19,043 |
| The same at depth 1 | 23.9 → 13.0 | 4,611 → 4,632 |
| Misaligned, units of 16 KiB | 27.1 → 17.5 | 13,944 → 15,412 (baseline 11,940) |
| Misaligned, units of 4 KiB | 16.7 → 17.5 | 16,512 → 15,620 (baseline 14,804) |

Markers first took as much log as other checksums. Without the zeroes, scattered background writes ran faster, and one checkpoint's log of their markers took a second to 107% of the
background limit. A run of markers now takes 40 bytes at any length.

**A cost.** A marked block still holds its previous owner's data, so only the table hides that. If both copies of a log block are lost, the old checksums may match it.
The mount then flags every replica of the disk as rolled back.

## The pace of passes

On disks with a limited operation rate, throughput had collapsed at times with no fault. A pass kept at least 64 operations in flight, and its read-backs had no limit at all.
It now keeps one, and more as it falls behind the changes that make the next pass due. Flushes cover 128 runs of pages.

| Aligned writes at a constant rate, on a disk of 3,200 operations per second | Longest wait before | After |
| --- | --- | --- |
| 1,300 per second over 4 GiB | 458 ms | 5 ms |
| 900 per second over 32 GiB | 8,872 ms | 7 ms |
| 600 first writes per second over 400 GiB | 2,564 ms | 28 ms |
| Real processes, `fault limit --iops 3200`, 1,100 first writes per second over 128 GiB, one run each | 45 ms (p99 20 ms) | 31 ms (p99 8 ms) |

The first version kept the old maximum, which now covered read-backs too. It fell behind on a 300 ms disk, and writes waited 7.9 s. With twice that maximum they wait 345 ms, against 341 ms before.

Pacing removes no reads or writes. With 64 writes always in flight on real processes, the slowest second had 1,216 writes before and 1,384 after. The fall to 139 per second that prompted this
did not appear in either build, so its cause is confirmed only in the simulation.

## Tests

Twelve bugs were planted in split blocks and markers, and the unit tests catch eleven. The other needs a journal of format 1 in which a partial write precedes a direct write to the same new extent, which no fixture has.
