# A server's CPU time and memory in a burst

## Problem

In the full burst the two servers took 9.7 cores, 45 µs per replica request, and their heaps grew by several GB within seconds. The goal
was a third less CPU time and much less growth. **The growth fell by more than half. The CPU goal was missed: the gain is a tenth.**

## Method

A quarter-size burst on 8 cores: `bench/burst.py --volumes 100 --hosts 100 --disks-per-server 6 --rate 3250 --load-threads 4 --variants
both-sides --writes 250000`. Alternating runs were useless on the shared machine, where one build took from 42 to 59 µs per request. So each
run starts one build as `server0` and another as `server1`. Both get the same writes, and two copies of one build differed by 0.1% (by up to
4.5% with a single volume, whose reads split unevenly). Each ratio below is one such run.

## What each change gains

| Change | CPU time, new ÷ old | Heap growth of a server | Kept |
| --- | --- | --- | --- |
| Cache of runs with its own flushes | 0.946, 0.960 | 442 to 191 MB, 444 to 213 MB | yes |
| Fault injector: a B-tree instead of `std::multimap`, and one allocation instead of two | 0.991 | | yes |
| `RetryingDisk`: one allocation per write instead of two or three | 0.990 | | yes |
| The last two together | 0.969, 0.964 | | |
| Inline vectors for a journal batch's entries and for `iovec`s | 1.017 | | no |
| Full write-back concurrency at 10% of the cache or journal instead of 25% | 0.998 | 193 to 116 MB | no, see below |
| The same at 50% | 1.028 | 183 to 288 MB | no |
| All that was kept, against the code before; both with the larger event batches | 0.905, 0.899 | 419 to 186 MB, twice | |

**Why the heap grew.** A block stayed in memory until a checkpoint's flush. With tails of 900 ms a checkpoint takes 1.2-2.3 s: 0.1-0.6 s
for the earlier records, and the rest for write-back and the serial flushes and writes after it. The cache now flushes by itself after
4 MiB of write-back. It drops those blocks from a list, where it used to scan all of its entries. The price is up to 10% more disk reads.

That needs one new rule. A failed flush of the cache may drop the table pages of a running checkpoint, so the failure is reported with the
checkpoint's next flush. The random crash test misses the removal of this rule in its 100 seeds, so it has a scripted test.

**Earlier write-back** would save another 40% of the growth, and 230 MB of a server's tmpfs pages. It merges less (1.02 instead of 0.81
disk writes per write), which costs nothing on tmpfs but does on a real disk. `sidewinder-store-benchmark load` on ext4 on a shared virtio
disk, reference traffic at depth 128, six alternating runs of 2 s, median (range):

| Build | k IOPS | Write p99, ms | Disk bytes per byte |
| --- | --- | --- | --- |
| Old | 40 (25-44) | 8.7 | 1.63 |
| New, with the inline vectors | 45 (21-48) | 7.9 | 1.62 |
| Full concurrency at 10% | 41 (17-44) | 10.7 | 1.65 |
| The same without the cache's flushes | 42 (22-47) | 10.0 | 1.65 |

The extra flushes were the first suspect, wrongly. With 10% for the cache alone and 25% for the journal, nine runs gave 54 (35-80)
against 50 (37-61) k IOPS, and 1.65 against 1.61 bytes per byte. That variant was not run in the burst, and is the next to try.

## Fast and real disks

No difference stands out from the noise. Three to nine alternating runs, median (range):

| Workload | Old | New |
| --- | --- | --- |
| Store on ext4: reference traffic, k IOPS | 50 (34-65) | 50 (37-61) |
| 4 KiB overwrites, k IOPS | 57 (46-72) | 53 (46-58) |
| 4 KiB first writes, k IOPS | 44 (38-52) | 43 (39-46) |
| Sequential writes, MiB/s | 921 (902-1,001) | 909 (891-999) |
| `bench/data_path.py` on tmpfs: 4 KiB writes over NBD and TLS, k IOPS | 56 (55-67) | 58 (56-68) |

## What remains

| Share of a server's samples | Where |
| --- | --- |
| 25% | `pwritev` and `preadv` on tmpfs. 11 KiB of guest data become 19-20 KiB, in 0.8 disk writes. Half is finding or allocating pages. |
| 17% | `sendmsg` and `recv` |
| 11% | AES, the copy of each payload, and XXH3 |
| 8% | jemalloc |
| 30% | Product code. No function has more than 1.3%. |

Wrong guess: that the layers of callbacks were a large part. An allocation saved per disk operation is worth 1-2%. A third less would take a design that
writes data once, and [store-layout.md](store-layout.md) has why that costs a second disk round.

Not built: overlapping checkpoints, with each cached block tagged by its epoch. A disk's journal now holds two checkpoints' worth of
writes, 100-170 MB. On paper that would halve, which matters only where fresh pages are expensive.

## The request path

With [shared threads](server-threads.md#shared-threads), user code still takes 45% of a server's time at the peak rate. No function has over 1.1%, and about a hundred have
0.1-0.9%, which fits one to three cache misses each; the machine has no hardware counters. Paired runs as above, on tmpfs unless stated, new ÷ old CPU time:

| Change, by itself | Thin traffic | One volume, writes at depth 128 | Kept |
| --- | --- | --- | --- |
| jemalloc slabs of 24 pages for 4-16 KiB | 0.98-0.99 | 0.93-1.00; 0.92-0.93 with 32 pages from 1 KiB | yes |
| Such slabs, and thread caches up to 256 KiB | 0.96-0.99, for twice the memory | 0.92 | no |
| Huge pages for the heap | 1.00-1.01 | 0.96-0.97, for twice the memory | no |
| `-O3`, link-time optimization and x86-64-v2 | 0.97-0.99 | 0.96-0.98 | no |
| Prefetching the disk's and the stream's objects on each request | 0.96-0.98 | | no |
| Prefetching the cache's groups, a shorter path for aligned writes, and `popcnt` | 0.98-0.99 | 0.97-1.00 | no |
| Write-back in waves of 32, on ext4 | 0.99-1.04 | 15 volumes at depth 8: 1.00-1.02 | no |
| Write-back from a quarter of the cache | 0.98-0.99 | The same on ext4, with the waves: 0.94-0.95, for half as much memory again | no |
| tmpfs write-back after the iteration's replies | Burst: 0.93-1.02, and hosts prefer it for reads | 0.97-1.07 | yes |
| All tmpfs writes on a kernel worker (separate runs) | | 124k instead of 95-98k IOPS, for 1.25 times the CPU time per write | no |

The later write-back probably gains only by merging in the benchmark's 16 MiB volumes. The kernel worker needs spare cores: on 4 instead of 8 it gave 61k IOPS.

## Limits of one hot replica

The busiest volume has 10,700 IOPS, of which 7,000 are writes.

- **The store has no limit nearby.** In virtual time, on an 8 TiB disk with a constant 300 ms or with tails of 900 ms, 21,000 overwrites a
  second each take one disk round, with at most 772 MiB of the journal's 1,024 in use. Scattered first writes at 300 ms wait 12 ms at
  14,000 a second and 0.5 s at 21,000. The old cache gives the same.
- **The device window never held a request** in the sampled parts of the two runs below.
- **Credits limit it at a constant 300 ms.** One volume that was offered 21,400 IOPS completed about 18,000, and the server held up to
  4,096 writes and 1,024 reads, the connection's credits. A backlog thus drains at 0.7 of the offered rate.
- With tails and pauses it completed 18,000-19,000, while the server mostly held 1,000-3,000 writes. That limit lies before the server, and
  was not found.

## Twice the floor

The target for one volume's 4 KiB writes at depth 128 on tmpfs was twice the floor's CPU time. It is **missed**, and nothing of the following is in the product; see [the patches](../experiments/server_cpu/README.md).
Medians (ranges) of three alternating runs of `bench/cpu_cost.py`, in µs per write:

| Machine | Floor | Floor that also writes a journal | Sidewinder |
| --- | --- | --- | --- |
| 32 idle cores | 4.9 (4.8-5.0) | Not run | 11.7 (11.5-13.0), or 2.4 times |
| Three busy cores, without polling | 2.6 (2.0-3.1) | 4.8 (3.7-4.9), or 1.85 times | 10.5 (9.7-11.4), or 4.1 times |

The second floor only copies each block, appends 16 at a time to a log, and writes each in place 4 MiB later. It has no checksum, index, ordering, intent or scheduling.
So writing twice takes nearly all of the target. In Sidewinder's profile the kernel has 41%, libraries 16%, and the product 43%, of which no function has over 2.1 points.

| Change, in four paired runs without polling | New ÷ old CPU time |
| --- | --- |
| Prefetching a write's cache group and checksum entry, whose misses show as 3.9% | 1.00, 1.01, 1.00, 1.00 |
| A `GetTime` that is not virtual, which shows as 1.6% | 1.01, 0.90, 1.05, 0.97 |
| `-fno-plt -mpopcnt` | 0.98, 1.03, 0.96, 1.02 |

The wrong guess was again that a function's samples are what its removal saves. The remaining steps are `./sw optimize`, which gave servers 0.88, and a design that writes small blocks once.
