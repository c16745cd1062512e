# Timing each operation through each interface

Every benchmark so far had used dense data on volumes of at most 500 GiB. `bench/interface_times.py` runs each operation on five inputs that nothing was tuned on, and checks the data after each copy.
All figures are from four cores of a busy machine, with disks and etcd in memory, so differences below about a third are noise.

| Input | Volume | Scattered writes of 0.5 to 20 KiB |
| --- | --- | --- |
| Tiny | 1 MiB | 20 |
| Fragmented | 37 GiB and 12 KiB | 10,000 |
| Large | 8,190 GiB | 500 |
| Snapshots | 5 GiB and 28 KiB, with 200 snapshots | 2,000 |
| Volumes | 11 GiB, beside 3,000 others of which 300 are attached | 100 |

## The gaps, and what each change gained

The worst gap was in backups. `nbdinfo --map` listed the fragmented volume in 30 ms, but `qemu-img convert` took 15 s to copy its 100 MiB. QEMU asks for one extent at a time, and walks the map twice.
Each cell has three runs in seconds, before and after, and the two builds ran alternately.

| Change | Measured by | Input | Before | After |
| --- | --- | --- | --- | --- |
| 1. A query that lists up to 16 ranges no longer shortens the next. Each small extent had reset the length to 256 KiB, so the following hole took 5 to 15 round trips. | A copy of the volume, which only this affects | Fragmented | 16.2, 15.1, 14.5 | 12.5, 10.3, 9.5 |
| | | Large | 5.5, 4.6, 5.8 | 3.5, 3.9, 4.0 |
| | | Snapshots | 3.2, 3.9, 2.9 | 2.7, 1.9, 1.6 |
| 2. An export caches a window of its allocation, since its data never changes. | A full backup, against the copy of the volume with change 1 | Fragmented | 12.5, 10.3, 9.5 | 4.6, 5.2, 4.9 |
| | | Large | 3.5, 3.9, 4.0 | 3.4, 4.1, 5.8 |
| | | Snapshots | 2.7, 1.9, 1.6 | 1.1, 1.1, 0.9 |
| 3. The change bitmap is scanned by words instead of bytes. | An incremental backup. This includes changes 1 and 2, which gained about 1.5 s on the large volume. | Large | 10.4, 11.1, 9.3 | 4.6, 4.2, 5.4 |
| Changes 1 to 3 | An incremental backup | Fragmented | 2.6, 3.1, 2.9 | 1.1, 1.1, 0.6 |
| | | Snapshots | 0.64, 0.62, 0.67 | 0.22, 0.17, 0.17 |
| 4. The controller writes four pages of that bitmap at a time. | `ExportSnapshot` with a base | Large | 4.7, 6.1, 5.9 | 1.9, 2.1, 1.8 |
| 5. The manual's restore passes `-W`, so QEMU keeps several writes in flight. | An import of 256 MiB and 5,000 scattered writes | | 1.9, 1.5, 1.4 | 1.3, 1.1, 1.1 |

Change 2 gains nothing on the large volume, where each query already covers the limit of 1 GiB. That limit bounds how long one query occupies a disk's thread, so it stays.

The command line's `--wait` doubled its poll interval, and Cinder's revert polled every 500 ms. Both now start at 10 or 20 ms and grow by an eighth, which bounds the overshoot by an eighth of the wait.
That gain was not measured alone, because the leader's timing hides it.

A false alarm: `nbdinfo --map` seemed to slow from 35 to 70 ms. Python polls a child that has a timeout and no pipe, at doubling intervals. With a pipe it took 30 ms.

## After the changes

Milliseconds. The tiny volume and the 3,000 volumes have medians of three runs. The other inputs have one run of the command line and the NBD tools, and the median of three through gRPC.

| Command line / gRPC | Tiny | Fragmented | Large | Snapshots | Volumes |
| --- | --- | --- | --- | --- | --- |
| Create | 53 / 7 | 83 / 29 | 74 / 23 | 77 / 34 | 64 / 6 |
| Attach | 64 / 15 | 91 / 50 | 87 / 64 | 80 / 51 | 75 / 33 |
| Resize | 67 / 15 | 63 / 25 | 74 / 37 | 83 / 25 | 65 / 15 |
| Detach | 79 / 14 | 56 / 28 | 61 / 14 | 58 / 23 | 80 / 32 |
| Delete, with its snapshots | 53 / 3 | 61 / 9 | 55 / 5 | 78 / 9 | 53 / 5 |
| List volumes | 53 / 4 | 51 / 4 | 45 / 6 | 51 / 7 | 120 / 36 |
| Status | 51 / 3 | 57 / 8 | 42 / 5 | 53 / 2 | 52 / 8 |
| Snapshot | 64 / 8 | 51 / 10 | 46 / 10 | 55 / 9 | 56 / 11 |
| Snapshot of two volumes | 73 / 10 | 50 / 20 | 61 / 22 | 64 / 17 | 58 / 11 |
| List snapshots | 48 / 2 | 50 / 2 | 42 / 2 | 54 / 3 | 48 / 3 |
| Delete a snapshot | 58 / 4 | 65 / 5 | 57 / 5 | 68 / 8 | 55 / 5 |
| Clone a snapshot | 69 / 6 | 47 / 21 | 53 / 8 | 56 / 15 | 53 / 8 |
| Clone a volume | 74 / 14 | 58 / 17 | 68 / 20 | 71 / 21 | 60 / 12 |
| Export with a base | 72 / 24 | 69 / 54 | 1,438 / 1,882 | 79 / 35 | 98 / 40 |
| Revert | 259 / 384 | 135 / 251 | 306 / 496 | 327 / 292 | 650 / 219 |
| Move | 992 / 1,068 | 2,827 / 3,136 | 1,699 / 1,714 | 2,062 / 1,644 | 1,021 / 1,141 |
| Three replicas | 75 / 28 | 1,998 / 1,968 | 360 / 260 | 468 / 411 | 84 / 50 |
| Two replicas again | 998 / 983 | 1,281 / 884 | 1,811 / 1,528 | 964 / 1,442 | 1,048 / 1,069 |

| NBD tools | Tiny | Fragmented | Large | Snapshots | Volumes |
| --- | --- | --- | --- | --- | --- |
| Block status | 8 | 30 | 607 | 12 | 10 |
| Discard of the whole volume | 1 | 6 | 495 | 3 | 3 |
| Full backup | 26 | 2,627 | 3,526 | 1,135 | 112 |
| Incremental backup, after a tenth more writes | 16 | 467 | 4,006 | 114 | 34 |
| Import, without `-W` | 23 | 2,483 | 1,514 | 1,239 | 65 |

**Cinder.** `tests/openstack/run.sh measure_driver_operations.py -s` calls the driver, without Cinder's services. These are medians of five calls, in milliseconds.

| Volume | Create | Attach | Extend | Detach | Delete | Statistics | Snapshot | From a snapshot | Clone | Retype | Revert | Image of 64 MiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 GiB | 11 | 28 | 25 | 19 | 14 | 14 | 14 | 12 | 19 | 27 | 990 | 988 |
| 8,190 GiB | 9 | 24 | 20 | 19 | 16 | 16 | 8 | 12 | 16 | 19 | 511 | 884 |

**NBD and vhost-user.** Thousand requests per second of `sidewinder-load --closed-loop` on a prefilled 64 MiB of an 8 TiB volume, in two alternating runs of 1.5 s. Neither is an outlier.

| Request and depth | NBD writes | vhost-user writes | NBD reads | vhost-user reads |
| --- | --- | --- | --- | --- |
| 512 bytes, 1 | 11.4, 10.6 | 8.3, 9.1 | 14.1, 7.3 | 12.1, 11.1 |
| 512 bytes, 32 | 39, 41 | 42, 38 | 51, 53 | 50, 62 |
| 4 KiB, 32 | 20, 25 | 25, 19 | 43, 55 | 49, 62 |
| 18.5 KiB at any sector, 32 | 8.0, 10.6 | 11.3, 11.7 | 25, 30 | 30, 28 |
| 1 MiB, 4 | 0.57, 0.51 | 0.51, 0.40 | 0.70, 0.59 | 0.77, 0.76 |

A guest's `blkdiscard` of 8 TiB took 0.8 to 1.0 s through either.

**The block device** runs only in an emulated guest, where any command takes 1 to 2 s. An attach, a resize and a detach took 1.2 to 2.1 s at 1 MiB and at 8 TiB, like the attach of a socket.
A discard of 8 TiB took 1.6 s. Its requests were not timed again; [kernel-nbd.md](kernel-nbd.md#speed) has those.

## Gaps that remain

| Gap | Cause | Why it stays |
| --- | --- | --- |
| A command takes 45 ms more than its gRPC call | `--help` alone takes 42 ms, mostly to load and relocate 72 shared libraries. | It needs static linking or a second program. `volume provision` and gRPC serve bulk work. |
| A move, a removal of a replica and some reverts take 1 s on an empty volume | The leader starts one repair step per volume and second, and this benchmark runs them back to back. | It is a constant, and the same limit keeps a failing step from spinning. |
| A backup of 8 TiB takes 4 s however little it holds | 8,192 queries of 1 GiB, twice | See change 2. |
| A backup takes 0.1 to 0.25 ms per extent | QEMU sends its queries one at a time. | A program that reads the whole map, as `nbdinfo` does, avoids it. |
