# Disk format 5: block entries, the sweep and the conversion

**Problem.** Beyond the caches, a guest got 0.3-0.45 of the raw disk for 4 KiB writes, with a p99 of 40-190 ms at light load. Counting the device's operations showed why: a full 4.6 TB disk has nine million checksum pages
and a pass took at most 32,768 changes, so nearly every write cost a read, a write and a read-back of its own page. Pages share those operations only if the pending changes outnumber them.

Simulated figures are from `sidewinder-store-simulated-load --prefill`: one store, 20,000 operations per second, depth 32. Time is virtual, so one run suffices. "Format 4" is 7baa88f, which has [split blocks](split-blocks.md).

## The table

These costs are computed for uniform writes to a full disk, with 67-79 MB of log per period. Only the last option was built.

| Option | Table | Sweep per write | Verdict |
| --- | --- | --- | --- |
| Sector checksums, with a sweep and a larger log | 36 GB | 54 KB, or 2.4 operations | It looks as good as the others on 100 GiB, and gains nothing on a full disk. |
| The same, with a second level of pending changes on the disk | 37 GB | about 4 KB | Needs a gigabyte that converted disks lack, a filter in memory, and its rebuild at each mount. |
| A 32-bit hash of the eight sector checksums | 4.5 GB | 2 KB | The first plan. One flipped bit damages 4 KiB, replicas with different bad sectors in a block cannot repair each other, and no lost checksum can prove a stale replica's sector. |
| **Two parity words over the sector checksums** | 9 GB | 6 KB, 0.06 operations | Locates one wrong sector and recovers its checksum. |

The two words are the syndromes of a Reed-Solomon code. A plain XOR was tempting, but eight equal sectors cancel, so a lost write of a filled block would pass. The weighted sum also rejects every permutation of the sectors.
A wrong block is taken for one with a single wrong sector with a probability of 2^-28, which is also the chance that one of its sectors passed in format 4.

| Fault | Format 4 loses, on one replica | Format 5 |
| --- | --- | --- |
| One wrong sector | 512 bytes | 512 bytes |
| One flipped bit of a checksum | 512 bytes | Nothing |
| 2 to 7 wrong sectors in a block | Those sectors | 4 KiB |
| An unreadable block | 4 KiB; a stale replica can supply each unchanged sector | 4 KiB; only if all of the block is unchanged |
| A lost sector of a page; an unreadable page | 64 KiB; 512 KiB | 256 KiB; 2 MiB, on a quarter as many pages |

## What an entry does not forgive

Sector checksums tolerate a block that mixes two versions. One mechanism, the [override](../docs/disk-format.md#split-blocks), covers most such cases.

| Case | Answer |
| --- | --- |
| Replay repeats a direct write, and the disk already has a later partial write that no list names | An override with the direct write's checksums. It is logged only if the block is retained, since the journal gives it again. |
| A read is in flight while another sector of its block is written in place | The completion hands all verified sectors to such reads, not only marked ones. |
| A partial write beyond the retention limit, with an unreadable page | The block's earlier checksums are logged, and the entry verifies those later. Moving the block to a spare one was simpler, but lets a transient error use up spare blocks for good. |
| A torn overwrite in place | Nothing can verify its old sectors. Reading them first would halve a resync's rate. So only out-of-sync replicas get such writes, and repairs of in-sync ones go through the journal. |

Seed 1408 of the store's crash test found a wrong guess: that an entry below logged base checksums always describes them. The sweep had already stored an entry of the present data, and the crash came before the log dropped the override.
Verification now tries the present data first.

## The sweep

The first plan visited the groups in a fixed order, with four operations in flight. That stalls a disk with a latency of 300 ms, and an adjacent set of busy groups would get all its visits in one burst.
Instead each group has a hashed phase, and the concurrency follows the lag. A run in the log records each visit, so a checkpoint needs no state per group.

| Simulated, over 48 GiB | Format 4 | Format 5 |
| --- | --- | --- |
| 4 KiB writes per second; operations per write | 7,691; 2.61 | 19,375; 1.04 |
| Misaligned 4 KiB | 5,198; 4.60 | 7,285; 2.86 |
| 512 bytes | 5,678; 4.07 | 7,870; 2.80 |
| 4 KiB reads | 10,415; 1.92 | 11,172; 1.79 |
| Misaligned, over 4 GiB | 9,420; 2.26 | 10,364; 2.04 |
| Depth 1, over 4 GiB | 4,699; 2.01 | 4,700; 2.01 |

So partial writes became cheaper, not dearer. The entries and the sweep were built together. The row of reads is the gain of the smaller table alone, and the first row of the table of options is that of the sweep alone.

| `bench/full_volumes.py`, 100 GiB, three alternating runs on three shared cores | bb4060c | Format 5 |
| --- | --- | --- |
| Cold 4 KiB writes, share of the raw disk | 0.41, 0.25, 0.34 | 0.50, 0.58, 0.71 |
| Device operations per write, both replicas | not counted | 2.13 |
| Write p99 of the cold mix at 4,600 IOPS, ms | 210, 7, 398 | 49, 4, 11 |

The second column includes the other store changes since bb4060c. Checksums now take under 0.01 operations per write there, so they no longer explain the distance to 0.8. At 38-54 µs per write for the servers, with the host and the load on the same three cores, CPU time is the likely limit.
No run has covered a whole period of a full 4.6 TB disk.

| Later change | Its own gain |
| --- | --- |
| Visits wait for the next flush of write-back instead of starting one | Meant to shorten a wait of 1.87 s on a slow disk. A wrong guess: that did not change. Kept, since it saves a flush per step. |
| A mount collects each group's entries before it fills the hash tables | A full log of 4.2 million writes loads in 1.0-1.5 CPU seconds instead of 2.2-2.4, on busy cores. |
| A page that is read often takes a copy of its pending changes | Cached reads of 1 MiB on tmpfs take 81 µs of user time instead of 146-219. Format 4 took 98-127. Cached 4 KiB reads and writes, and depth 1, are then within the noise of format 4. |

That log takes 99 MB of memory if no visit has cancelled any of it, and half of that in the steady state, within the 24 MiB per TiB that checksums had before.
`bench/server_restart.py` with short logs took 20.7 and 19.9 s on three shared cores, against 21.2 and 20.8 s for format 4, and 26 MiB per TB in both.

**The pace as shipped.** Each group has a phase that spreads the visits evenly. The period is a number of log blocks, each with 255 scattered writes: the least of 5/8 of the log, a quarter of the disk's
page count, and 70% of the memory, rounded down to a power of two. Groups are visited early if the changes take over 55% of the memory. A visit also reads the short gaps between changed pages.
The sweep keeps one operation in flight, and more only as far as it falls behind.

## The whole store on an idle machine

This is one run of `bench/full_volumes.py --data-directory /var/tmp --seconds 5 --compare old EXECUTABLE` at its default sizes, with the cases below, on 32 cores and ext4 on a virtual disk. It compares efa9938a, with every
change since, against bb4060c, so it isolates no single gain. Each of three rounds ran the raw disk for 2 s and then both builds. All reads were right. The hypervisor withheld 64 CPU seconds in 672 s.

| Case; shares of the raw disk, by round | Raw disk, requests per second | bb4060c | efa9938a | Medians | Target |
| --- | --- | --- | --- | --- | --- |
| `cold-write` | 41,458, 11,262, 41,148 | 0.19, 1.17, 0.29 | 0.79, 1.36, 0.69 | 0.29; 0.79 | 0.8: missed |
| `cold-mix` | 45,013, 35,775, 28,347 | 0.28, 0.38, 0.37 | 0.68, 0.72, 0.75 | 0.37; 0.72 | 0.65: met |
| `write-1m` | 565, 324, 596 | 0.25, 0.49, 0.41 | 0.35, 0.44, 0.43 | 0.41; 0.43 | 0.7: missed |
| `write-1m-sequential` | 936, 618, 561 | 0.38, 0.21, 0.18 | 0.35, 0.18, 0.32 | 0.21; 0.32 | 0.75: missed |
| `misaligned-write` | 6,710, 19,706, 18,574 | 1.53, 0.66, 0.34 | 1.37, 0.87, 0.63 | 0.66; 0.87 | At most 5% slower: so in two rounds |
| `write`, cached | 24,272, 21,407, 26,534 | 0.45, 1.05, 0.50 | 0.55, 1.00, 0.78 | 0.50; 0.78 | The same: so in all rounds |
| `read`, cached | 141,768, 169,055, 173,943 | 0.69, 0.57, 0.56 | 0.67, 0.62, 0.54 | 0.57; 0.62 | The same: so in all rounds |
| `write-depth-1` | 2,491, 3,234, 3,804 | 0.79, 0.60, 0.54 | 0.66, 0.55, 0.49 | 0.60; 0.55 | The same: **missed, 9-16% slower in every round** |

| By round | bb4060c | efa9938a | Target |
| --- | --- | --- | --- |
| Write p99 of the cold mix at 4,600 IOPS, ms | 7.7, 8.3, 88.1 | 10.7, 4.3, 5.7 | 10: met in two rounds |
| Write p99 of the cold mix at depth 128, ms | 53, 58, 78 | 12, 15, 19 | |
| Device operations per cold write | Not counted | 2.16, 2.17, 2.16 | 2.5: met |
| Device operations per random 1 MiB write | Not counted | 18.3, 18.7, 18.1 | |
| Server CPU per cold write, µs | 94, 112, 125 | 44, 52, 51 | |
| Server CPU per cached write, µs | 62, 57, 61 | 62, 58, 56 | |
| Server CPU per cached read, µs | 15, 15, 15 | 15, 14, 15 | |

The raw disk's rate changed by up to 3.7 times between rounds, and a share above 1 probably means that it was slow during its own 2 s. Without that round, cold writes reach 0.69-0.79.
The gains of the cold cases are far larger than this noise; the differences for 1 MiB writes are not. The new build always ran first after the raw disk, and [the loss at depth 1 did not recur](write-limits.md#depth-1) in alternating order.
Runs of 5 s cover no whole period of the sweep.

## The conversion

The first plan made the old pages read-only and ran the conversion ahead of the sweep. Then writes depend on the conversion, so it must give up an unreadable page after a timeout, which turns a transient error into lost data.
But a sector page has room for an entry. So the sweep writes both kinds of page, nothing waits for the conversion, and an unreadable page only pauses it. The price is a second layout in the page codec.

Block pages fill the slots from the front, and each checkpoint quadruples the range that may be converted next. Numbering only the pages that cover data keeps a page's slot at or before its own sector pages,
also in the scattered area of a disk from format 1. So only the first page has to pass through the log.

A checksum of format 2 or 3 is converted as it is, without a read of its data. A page that had reverted before the upgrade stays undetected; see [that bug](bugs/store/unversioned-page-trusted.md).

### An independent test

An independent model tester upgraded disks that the releases had written, on real processes, and checked every sector against a record of the writes. The disks had 20 MiB to 4.5 TB, and lost power repeatedly during the conversion.
A second experiment read copies of one damaged disk with the old and the new program. Format 5 lost more only in blocks with two damaged sectors.

That comparison showed one oddity: a block's damage shrank from eight sectors to five after a crash. The cause was a bug, although it lost no data.

1. The old log has only the sectors that a write changed. Replay loads the sector page, which completes such an override in memory.
2. The first visit combined it into an entry, and stored that over the sector checksums.
3. After a crash before the next checkpoint, the log still had the partial override, and only a read of the data could complete it. So every visit logged it again, at 40 bytes instead of 12.

After scattered writes of 512 bytes, such overrides kept 44% of the log of a 256 MiB disk. The old log can be a quarter full, so by calculation they could exceed the 75% at which checkpoints stop. No run got that far.

| Option | Verdict |
| --- | --- |
| Log only the known sectors of an override | Avoids the growth, but they still stay forever. |
| Drop an override of the old log if its page has an entry | Correct by argument, but a mistake in it would drop checksums. |
| **Keep such an override until its page is converted** | The conversion's result and the log's position are stored together. It costs 112 bytes of memory per block until then. |

The smallest disks were suspected of failing a mount that has to log both a full list of split blocks and the first page. Those take at most 11.2 KB, and at least three log blocks are free. About 900 crashes on disks of 16 to 23 MiB found no failure.

## The reserved area stays optional

The plan was to mount a disk read-only if it has no room for the area. [That was built](../experiments/mandatory_reserved_area/README.md), and saves 24 lines. But it stops the guests of such a disk during a rolling upgrade,
and it fails `test_upgrade_takes_no_provisioned_space`, which brings back [a fixed bug](bugs/store/upgrade-takes-provisioned-space.md). Neither the sweep nor the conversion needs it.

## Misaligned writes on a slow disk

These are the longest simulated waits at a constant 300 ms, in seconds, over three to six seeds. A trace of the admissions showed the causes.

| Change, each on top of the last | 32 KiB, depth 128, disk of 1 GiB | 16 KiB, depth 1,024 |
| --- | --- | --- |
| Format 4 | 4.4-5.1 | 1.7-2.0 |
| A checkpoint's step lends a full cache its whole overshoot. Alone, a wrong guess. | 4.5-4.8 | 1.2-1.9 |
| A list holds the whole cache. Four unlisted blocks had made checkpoints repeat ten disk rounds. | 2.4-2.5 | 1.0-1.9 |
| Progress counts seven rounds as 40%, and does not fall when a list releases newer blocks | 1.8 | 1.0-1.9 |
| A written block repays a quarter of a lent one, not half | 1.6-1.8 | 0.9-1.7 |
| **Lend half of the overshoot.** Lending all of it left nothing for the last steps, and writes of 256 KiB waited 2.7 s. | | 1.0-1.7 |

Writes of 256 KiB now wait 1.5 s instead of 2.1 s, at 3% fewer per second. A full cache may grow by half instead of a quarter. The CPU time of partial writes is as it was with split blocks.
