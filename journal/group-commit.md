# Group commit, markers, marks and journal space

**Status:** the delayed commit, the single marker and the journal space are in the product, since [a real disk needed them](shared-device.md). The rules for marks and checkpoints remain [a patch](../experiments/group_commit/README.md):
the marks saved nothing on a shared device. The tests that [first kept the patch out](#why-the-rest-is-not-in-the-product) pass with the present window.

## Problem

[The diagnosis of the overload collapse](overload-collapse.md) found that the store's own work grows with a disk's latency, or stays high when it could fall. In the simulator's `work-latency` case,
a guest request cost 1.2 journal batches at every latency, and its markers rose from 0.01 at 1 ms to 0.92 at 300 ms.
On lightly loaded disks, every pause of 50 ms cost a stored mark and its read-back, and every 5 s a checkpoint.

## Design

| Work | Rule | Rejected |
| --- | --- | --- |
| Batches | Commits are a quarter of the *queueing delay* apart, from 250 µs to 50 ms. That delay is the mean latency of batches less their lowest since the mount. Nothing waits on an idle journal. | A quarter of the whole latency, as in the prototype: a disk that has always taken 300 ms would pay 50 ms for no gain. A limit on the batches in flight: one hung write would hold up the others. |
| Markers | One per segment, for which later batches wait. It is written again once a batch has waited as long as its own write took. | Writing the next marker ahead: a new epoch is not known in advance. No second write: one hung marker would hang 4 MiB of requests. |
| Stored marks | 50 ms after a record, and then 500 ms apart. Only the last one is read back. | One per second: the guarantees promise that a write is covered within 500 ms. |
| Checkpoints | Further records postpone one from 5 s to a random 15-30 s. The size of an epoch is as before. | See the mistakes. |
| Journal space in a file | The next unused segment gets zeroes while the middle half of the current one fills. | The whole journal at formatting: 1 GiB per disk file, most of it never used. |

## Results

**Simulator**, one seed, with the device window of release 2.0.1. Figures are per guest request.

| Case | Before | Batches, markers and marks | And postponed checkpoints |
| --- | --- | --- | --- |
| `work-latency` at 1; 20; 100; 300 ms: batches | 1.19; 1.18; 1.19; 1.20 | 1.17; 0.39; 0.09; 0.08 | |
| The same: markers | 0.01; 0.06; 0.31; 0.92 | 0.01; 0.01; 0.00; 0.00 | |
| `work-many-disks` at 450; 900 IOPS: device operations | 4.63; 3.35 | 3.64; 2.86 | 2.06; 2.35 |
| The same at 3,600 IOPS: goodput | 1,648 | 3,015 | 2,925 |
| `thaw`: longest wait, s | 13.7, not healed | 1.2 | 0.5 |

The last column is flattered: a step is shorter than a postponed epoch, so it leaves its write-back to later steps.

**Holes.** fio's durable appends of 12 KiB to eight files on ext4 ran at 13,400 and 14,300 per second into holes, and at 36,100 and 27,600 into written blocks. The gain of the zeroes was not measured in the product.

**Real processes**, `bench/full_volumes.py` on ext4, four cores of a busy machine, medians (ranges) of three alternating runs.

| 4 KiB writes | Before (7baa88f) | With group commit |
| --- | --- | --- |
| Depth 1: median, µs | 295 (287-307) | 287 (246-287) |
| Depth 128: k IOPS | 34.7 (33.5-36.8) | 32.9 (31.9-40.1) |
| The same in a second series, against 2.0.1 | 34.2 (30.0-35.6) | 36.8 (33.2-46.5); 34.2 (32.2-36.4) without the wait |

**Capacity of one shared device.** 60 volumes with the reference traffic and working set, on 32 disk files of one loop device that is limited to 4,000 writes per second. The capacity is measured as in
`bench/saturation.py`, for 60 s after 20 s. All three builds ran at once, each on its own device. Four cores cannot saturate the real disk with thin traffic.

| Build | IOPS | Write-backs; batches; marks per request |
| --- | --- | --- |
| 2.0.1 | 3,289; 3,448; 3,459 | |
| 7baa88f | 3,347; 3,259; 3,233 | 0.69; 0.41; 0.04 |
| All rules above | 3,672; 3,585; 3,674 | 0.67; 0.32; 0.02 |
| And write-back from 16 MiB, with epochs of 32 MiB | 3,703 | 0.66; 0.32; 0.02 |
| And from 32 MiB, with epochs of 64 MiB | 3,799 | 0.65; 0.31; 0.02 |
| And write-back sorted by offset | 3,530 | 0.69; 0.35; 0.02 |

The gain is 1.07, and the target of 1.5 is **missed**. Write-back is 60% of the writes, so a journal that cost nothing would give about 1.5. Only a block that is written twice within an epoch saves a write-back,
and 80% of this traffic is uniform. Larger epochs gained 1-3% in single runs and lengthen a restart, so they were not kept. In these runs, any freed extent still ended the postponement of a checkpoint.

## Why the rest is not in the product

The store's own tests pass with all rules. These simulated cases do not. "New" is an unfinished version of [the redesigned device window](overload-redesign.md).

| Test | Old window | New window | Rule |
| --- | --- | --- | --- |
| `BurstTest.LongLatencyDirectlyAfterAnOverload` | False ejections, or waits of 2.5 s | Waits of 2.1 s with a limit of 4 ms, and 2.6-3.1 s with 50 ms | The wait for a commit: it passes without that, under both windows |
| `ResyncConvergenceTest.GuestIsPacedToASlowerTarget/2` | Passes | Copies 61 MiB instead of 49 in three of four variants | Unknown |
| `OverloadTest.WaitInAQueueOfManyDisksIsQueueTime` | A quiet volume waits 2.2 s, or a false ejection | Passes | Probably the markers. Seeds 2 and 3 fail without the patch too. |
| `ForeignQueueTest.HungWriteWaitsOnlyForTheSurvivor` | The slow survivor is ejected first | Passes | Marks or checkpoints |
| `DiskProberTest.LongServerFreezeCausesFewProbes` | 73 ms without progress, for a limit of 60 | Passes | Marks |

The first is a real conflict. The likely cause is that a window counts device operations and grows with their completions, while a delayed commit makes them fewer.
The next attempt should let the server's queue decide the delay, since only it can tell a queue from a device's own latency.

## CPU time per write

The target of twice the floor on tmpfs at depth 128 is **missed**, and nothing was changed for it. In a server's profile, the kernel has 40%, of which the two copies to tmpfs are 31 points. AES and checksums have 6.5%.
Those alone are 1.5 times the floor, which writes once. The store, the scheduler and the allocator would have to shrink to a quarter, and their largest function has 3.7%.

## Mistakes

- Batches of large writes waited too, although they were nearly full. A write under 128 outstanding misaligned ones on a 300 ms disk then took 2.1 s. A batch with 64 KiB of payload no longer waits.
- Postponing every checkpoint let a resync's checksums reach the log in one burst, 7-10% above the background limit for that second. Background writes now end the postponement.
- The marker was first submitted before its batch. That is as safe, but tests that hang "the next write" then hung the marker, which the store simply wrote again.

