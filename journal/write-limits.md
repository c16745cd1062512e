# What limits writes

**Problem.** One series [after disk format 5](format-5.md#the-whole-store-on-an-idle-machine) showed writes at depth 1 9-16% slower than 2.0.1 (bb4060c), and 1 MiB writes at 0.32-0.43 of the raw disk.
Partial writes cost more CPU time, and thin traffic took four device writes per guest write. This page looks for the limit of each.

**Method.** Unless stated, figures are from the cases of `bench/full_volumes.py` on an idle machine with 32 cores, with 512 MiB or 1 GiB of volumes and runs of 2-3 s. Three fresh clusters ran two to four rounds each,
and the order of the systems was reversed in every round. A variant is the same program with a switch.

## The disk

It is a virtual disk with a write cache and no FUA. These are two runs of fio on two files of 512 MiB, on the development machine.

| Writes | Result |
| --- | --- |
| 1 MiB, volatile | 1,666 and 1,709 MiB/s |
| 1 MiB, durable | 1,651 and 1,790 MiB/s |
| 256 KiB, durable | 1,720 and 1,860 MiB/s |
| 4 KiB, volatile | 109,000 and 120,000 per second: 9 µs each |
| 4 KiB, durable | 59,000 and 72,000 per second: 15 µs each |

So large writes are bound by bytes. The eight journal batches of a 1 MiB request cost about 0.12 ms beside 1.2 ms of data, which allows 0.9 of the raw disk.

The disk also has a slow mode. For 10-20 s at a time, every build fell to about 200 guest MiB/s, and the raw disk from over 1,100 to 345-523. The hypervisor probably writes back its own cache then.
A run of the raw disk that is shorter and rewrites a smaller area often escapes that. The series that raised the problem had such runs, and its 110-330 MiB/s look like the slow mode.

## Depth 1

There is no regression. In twelve pairs, the ratio to 2.0.1 was 0.93-1.12, with a median of 1.03, at 2,150-2,860 writes per second. The earlier series always ran the new build directly after the raw disk.
The first round of a fresh cluster was the slowest in all six cases here, so the position matters as much as the difference that was reported.

## Large writes

The first guess was the number of device operations, and the second the device window. Both were wrong. **The host's thread is the upper limit,** at about 750 MiB/s: it was 0.94-0.99 busy, including its polling, in every run above 650 MiB/s, and tmpfs was no faster than the disk.
It receives each byte, and then encrypts and sends it once per replica. In its profile, AES had 13% and copies in user space 17%. Most of the rest is the kernel's, including the servers' side of the loopback connections.

| Change, by itself; random 1 MiB at depth 8 | MiB/s in six runs | Per busy host core | Kept |
| --- | --- | --- | --- |
| None, on tmpfs | 561-710, median 637 | 691 | |
| Full TLS records are encrypted from their source | 675-765, median 739 | 746 | Yes |
| A large NBD payload is received in its own buffer | 520-817, median 707 | 717 | Yes |
| A TCP send buffer of 4 MiB | 508-830, median 676 | 715 | No: it defeats the send window |
| Huge pages for the heap | 484-757, median 663 | 684 | No |
| None, on the disk; 16.3 operations | 538-749, median 652 | 693 | |
| [The frames of a request share a journal batch](../experiments/frame_batching/README.md); 13.3-14.4 operations | 506-724, median 648 | 666 | No |

The ranges overlap, so only the TLS change is clear: the rate per core was higher in five of six rounds.
Without the device window and event batching, and with a checkpoint after 32 MiB of replaced extents, runs outside the slow mode gave 443-717 and 598-621 MiB/s, against 585-655.

## Partial writes

Since [split blocks](split-blocks.md), a partial write verifies its whole block, and its data waits in memory for a checkpoint. So write-back finds the data and its bookkeeping outside the CPU's caches.

| Change | Gain | Kept |
| --- | --- | --- |
| Split blocks in a hash table by group instead of a B-tree, no search of the pending entries for a marker in a page without one, and smaller groups in the cache | 512-byte writes to one store on tmpfs: 12.1 and 10.6 µs of user time against 12.4 and 11.5, on a busy machine. The search had been 6% of a misaligned write, and the tree 6%. | Yes |
| `-mpopcnt`, measured with those | About 1%, by the profile | No: servers crashed on QEMU's default processor |
| On tmpfs, write-back's reads wait for the iteration's replies | The p99 of 512-byte writes fell from 12.6-13.4 to 6.9-7.6 ms, at the same rate, on a busy machine | Yes |

A planted bug that ignores pending markers fails eight tests.

Where the server's CPU is the limit, the goal of at most 5% is still **missed**. These are six pairs on tmpfs at depth 128, with the first change.

| Writes | Ratio to 2.0.1: median (range) | Server CPU per write and replica, µs; at 2.0.1 |
| --- | --- | --- |
| 512 bytes | 0.86 (0.81-1.02) | 12.5-14; 11-13 |
| Misaligned 4 KiB | 0.99 (0.94-1.11) | 20-21.5; 19-23 |
| Aligned 4 KiB | 0.89 (0.84-0.98) | 11-14.5; 9.5-12 |

For aligned writes, the two profiles differ by about 3 points in the device window and the fair queue, and by under 1 in checksums. No other function of the server differs by a point.

**Above snapshots** the loss is a count of reads. The two ends of a misaligned write lie in different layers with a probability of 0.5, if seven snapshots each changed 5% of the blocks. So completing them takes about 1.5 reads instead of 1.
The simulated store takes 1.62, and loses 24% on a disk that limits operations; 1.5 would lose 21%. With 0.5% changes it loses 8%, and with one snapshot 5%.
Only markers per sector would avoid those reads, and block entries cannot express them.

## Thin traffic

| Simulated, one replica; uniform 4 KiB writes per second | Device writes per guest write |
| --- | --- |
| 300, the reference peak | 2.01 |
| 30 | 2.10 |
| 3 | 3.3, and a read, mostly for [stored marks](group-commit.md) |

At the peak, marks, markers, checksums and checkpoints together are 0.5% of the writes. The rest is one journal batch and one write-back, so two replicas take four, and the target of two is **missed**.
A write in place needs a record of its checksums, which is a second write again. Only a log-structured store needs one, and it needs about 2 GB of memory per TB.
By the table of the disk, write-back is 37% of the device's time, so removing all of it would give 1.6 times the capacity, and merging the hot fifth of it gives 1.08. More can only come from [sharing batches](group-commit.md).

## Result

This is 7d4149e3, which precedes group commit, on the disk, with 1 GiB of volumes and as much for the raw disk. Cells are medians (ranges) of six rounds. The raw disk's own rate varied by up to 2.5 times.

| Case | Ratio to 2.0.1 | Share of the raw disk | Target |
| --- | --- | --- | --- |
| Aligned 4 KiB | 0.98 (0.93-1.07) | | 0.95: met |
| 512 bytes | 1.00 (0.96-1.22) | | 0.95: met, but the p99 is 13-24 ms against 8-12 |
| Misaligned 4 KiB | 1.08 (0.95-1.16) | | 0.95: met, but the p99 is 16-33 ms against 14-17 |
| Random 1 MiB | 1.72 (1.19-3.12) | 0.52 (0.39-0.80) | 0.7: **missed** |
| Sequential 1 MiB | 0.98 (0.41-1.08) | 0.46 (0.25-0.56) | 0.75: **missed** |
| The same two, over two volumes and disks | | 0.67 (0.57-0.73); 0.60 (0.54-0.67) | |
| Cold 4 KiB writes, at 2.16 operations | | 0.92 (0.59-1.81) | 0.8 and 2.5: met |
| Cold mix | | 0.61 (0.42-0.69) | 0.65: **missed** |
| Its write p99 at 4,600 IOPS | | 1.7, 1.9, 2.2, 2.7, 11.7 and 20.2 ms | 10 ms: met in four rounds |

The raw disk took 730-1,330 guest MiB/s, so the targets for 1 MiB lie around the limit of the host's thread. That does not explain the runs at 260-425 MiB/s, in which the host was idle for 20-60% of the time.
2.0.1 has such runs too, and the raw disk beside them had none. Their cause is not known. A second thread for a volume's connections is the next thing to try for the upper limit.
