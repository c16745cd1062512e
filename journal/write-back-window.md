# Write-back's queue, and a busy volume behind a closed window

Four waits on slow or shared devices. The local runs shared a machine whose other cores were busy.

## Write-back floods a device that slows down

[On 25 machines](fleet-density.md#syncs-behind-write-back), 125-250 write-backs stayed at a slowed device under 24 disk files, and each sync passed that queue several times.
Write-back could queue wherever guests waited, so slow syncs admitted more of it. A rule on the ratio of the two latencies failed, since both rise together.

`WriteBackWindow` replaces that rule and the bound by the number of guest writes. It sees only write-back's latency, doubles while that is within 2 ms and a quarter of its base, and otherwise shrinks in proportion. A full store lifts it.

The base latency is the hard part: a disk that measures it beside other disks' queues raises it, and so do they. So all disks of a machine drop to one write-back at the same instant, for two round trips every 268 ms, and only those writes can raise it.
The interval grows with the base latency, and the size is scaled with it. After a step to 300 ms, a unit test has over 80% of the write-back rate from 1.2 s on.

| On 25 machines, one run each | False ejections | Longest wait, s | Median host machine's p99 in the four steps, ms | Device's write latency, worst second |
| --- | --- | --- | --- | --- |
| The ratio, in earlier runs | 0-20 | Over 2 | 370-600 | |
| 2.0.1 | 0 | 1.57 | 81, 141, 132, 71 | 3 ms |
| **The window** | 0 | 1.12 | 172, 233, 206, 121 | 5 ms |
| The window, lifted while a guest waits in the scheduler | | 4.0 | Up to 596 | 19 ms |

The last row is 2.0.1's exception. But without it, a simulated raw device at its IOPS limit gave guests twice the goodput until the store was full, and a quiet volume's p99 rose from 75-166 ms to 675-1,398 ms.
Disk files at an IOPS limit filled their store too, and an independent tester's quiet volumes waited 2.4-6.5 s instead of 0.2-0.4. So the exception holds for a file whose durable writes take at most 1.5 times as long as its write-back.
[Later runs on 25 machines](fleet-density.md#the-released-code) removed that exception again, and made the base latency rise slowly.

Raw devices have no such syncs, and keep the earlier bound. With the window, a guest beside a simulated target with a tenth of the capacity lost 21-39% against unbounded write-back, probably since the target looked faster and the guest was paced.

Not built: a third `CongestionWindow`, which takes any silence under 12.5 ms for base latency, and a bound by the cache's fill alone, which would slow each checkpoint of a device with a long latency.

## Waits of 3-11 s after a thaw

`test_thaw_on_a_nearly_full_shared_device_heals` had such waits in half of its runs. Three further runs of that build had none, but with 5,300 IOPS instead of 6,500 they appeared at once.

**Wrong guess.** `WritePacer`'s unbounded holds were the suspect. No write was held for 500 ms. The time was in the scheduler of the resync's *source*, at a device latency of 100-170 ms.
Probes, stored marks and quiet volumes pass no window, and kept that queue by themselves. So the window of a disk with a busy volume closed to one operation, and left it one batch of 128 KiB per round trip.

| Change | Longest wait at 5,300 IOPS, one run each | Cost in the simulator |
| --- | --- | --- |
| None | 4.7 s; 7.3 s with the write-back window | |
| Batches of 512 KiB while writes take under 200 ms, and one batch always starts | Not run | One disk at its IOPS limit fills its store: a quiet p99 of 403-588 ms instead of 77-152 |
| Such batches only behind a window of under eight operations | 0.8 s | On one disk of 200 IOPS, writes outran reads, and a busy volume waited 1.8-4.1 s instead of 1.5-1.9. With 24 busy volumes on 24 disks behind one limit, a quiet p99 of 608 and 1,168 ms instead of 431 and 463, at depths 128 and 1,024. |
| That, and one batch always starts | 0.9 s | The same, so it was left out |
| **The row before, and only while no read waits for that disk** | 0.9 s; 0.7 s | The disk of 200 IOPS has 1.5-1.9 s again. |

At 6,500 IOPS, the busiest volume still needs 18 s to over 30 s to heal, so the test remains an expected failure. Probes and stored marks are 0.5-0.8 operations per request there.

## Misaligned writes on a small slow disk

At a constant 300 ms, a checkpoint of a 1 GiB disk takes about 17 round trips, and [hands out](store-admission.md) a quarter of the journal meanwhile. That admitted about 35 of the 128 writes per round trip.
So a write waited three or four round trips for admission, one for itself, and one more if a flush made no progress. The share is now a third.

| | Longest wait, s | Writes in 20 s |
| --- | --- | --- |
| 2.0.1 | 2.25 | 5,599 |
| A quarter, four runs | 1.50-1.72 | 5,391-5,489 |
| **A third, six runs** | 1.23-1.48 | 4,963-5,343 |

## A saturated server that falls to 5%

Capacities were compared only while the write's own disk reported a backlog. Only completions renew that, and with 20 IOPS for four disks they are up to a second apart. Each gap restarted the confirmation.

| Change, each alone | Runs with a wait over 2 s | Longest wait, s |
| --- | --- | --- |
| 2.0.1 | 2 of 2 | 2.6 |
| None | 11 of 18 | 3.5 |
| A silence keeps a disk's backlog while another disk has one | 2 of 9 | 2.6 |
| A wait of 600 ms in the scheduler counts as a backlog | 7 of 18 | 2.5 |
| **A backlog of any disk of the server is enough** | 3 of 18 | 2.4 |

The peer must exceed the sum of those disks in any case. The remaining runs were not traced. Earlier traces show two more causes: all four windows can take the queue for base latency,
and a closed loop leaves the peer's disk too little work to show four times the rate, while its server is too busy to probe it.

## Checkpoints in a burst at 300 ms

`bench/burst.py --variants constant` waited over 6 s, against 1.1-1.3 s for 2.0.1. One volume with 10,500 IOPS on one disk shows it: checkpoints took 6-9 s, and two of them outlast the journal.
Before the list of split blocks and again before the first flush, a checkpoint waited until no undrained block was being written. But a guest that overwrites a split block ends the hold of its group, which starts more writes.
Under load, those waits ended only once the full journal had stopped the guests.

| Change, each on top of the last | Longest wait, s |
| --- | --- |
| 2.0.1 | 0.9 |
| None | 3.9; 5.6 |
| The list waits for no write that has started, since no guest can split its block any more | 2.4; 3.6 |
| **With a list, the first flush waits for no block.** The flush after the release ends the drain. | 0.84-1.02 in six runs |

An independent tester found a related stall on disk files at an IOPS limit: an undrained block whose hold had ended was queued behind the whole backlog. It now goes to the front.
Alone, a version without the rest of its group cut the quiet volumes' longest wait from 2.4-6.5 s in 8 of 11 runs to 0.3-1.2 s in 6 of 6. Write-back's turns alone left 4.0 s in one of two.

At full size, the variant still waits over 6 s when it follows another one. That is a second cause, and is open. In one traced run, no cache or checksum table was full. Reads waited up to 4.2 s in the scheduler
of the server that had just had a random latency, on two disks at a device latency of 300 ms. Their windows admitted 70-600 reads for about 4 s after the step, and only then opened.

## Windows that miss the step

Three full runs logged the read windows of that server. In each, two to five of the 24 had seen 300 ms without a completion, but took only 0-100 ms of it for base latency: another window had just published a completion
with a lower base latency. Those windows counted the rest as a queue, and shrank from about 200 reads to under 30. A unit test shows that a probe can be that completion; the logs do not name it.

**Wrong guess.** The earlier random latency was the suspect, but a simulation of 24 read windows with that history waited at most 0.33 s in 120 runs.

[Sharing the silence](../experiments/shared_silence/README.md) left at most one such window per run, which had discounted its own silence because its operations had started together. The simulator's grids missed 1 of 324, 0 of 280 and 3 of 14 cases with it.
But the longest waits were 6.0, 6.2 and 2.9 s, against 5.4, 6.4 and 4.4. The second run had no saturated read window on that server, so at least one more cause remains. The patch is not in the product.
