# False ejections and endless resyncs on a saturated shared device

## Problem

With [the new overload control](device-model.md), `bench/mass_freeze.py --data-directory /var/tmp --freeze-seconds 15 --steady-seconds 5 --peer-servers 8 --rate 20000` ejected 153-194 replicas too many, and left up to two volumes
on their frozen one. At twice the capacity of a throttled loop device, a resync never ended. The [earlier runs](overload-collapse.md) had kept no logs.

## What the traces showed

**The queue is in the file system, and only durable writes wait in it.** With 216 disk files on ext4 without a journal, a journal batch took 580-1,060 ms, write-back 40-110 ms, a read 20-55 ms, and the block device 1 ms.
About 800 kernel workers waited in `inode_wait_for_writeback`: each durable write syncs its file's inode, one at a time and in no order. Some 12,000 of them were outstanding.

**No window can tell that from a slow disk.** One disk's latency moved between 7 and 230 ms within 300 ms. In 35 s, the write windows raised their base latency 7,500 times, nine tenths of them after a silence.
Those that did not were starved, and those that did kept the queue. So most changes below make a wrong guess harmless instead of improving it.

| Rule that ejected | Its evidence | Why that was wrong |
| --- | --- | --- |
| Far less capacity | The common server showed four times the rate, and one of its writes had been fast. | It has eight times the load. A single sample cannot exclude a shared queue. |
| The same, for a frozen survivor | A probe's result, which counts for 2 s | The record had been prepared before the freeze, so nothing else needed that disk. The simulator shows this; that it caused the real cases is a guess. |
| Hung write; slow device | 1.7 s at the device | With a mean of 300-500 ms and no order, that is an ordinary tail. These were 221 of 229 once the rest was fixed. |

| Why a resync did not end | Evidence |
| --- | --- |
| A guest's write waited behind all queued copies if it overlapped one, and those get a sixteenth of the disk. | Waits of 3.4-6.2 s at 3,250 IOPS |
| A hold for the target ended after at most 4 s. All held writes then overflowed its credits and became dirty. | The busiest volume's remainder rose from 101 to 158 MB in 90 s. |
| A copy that overlapped a queued guest write stopped all behind it. | About 45 copies per second on the busiest volume |
| Only the busiest volumes' disks still had a resync, and each gave it a sixteenth. | Copies were 0.01 of 1.1 operations per request. |

## Changes

Each figure is one run unless stated, on a machine whose other cores were busy.

| Change | Its own gain |
| --- | --- |
| [Group commit](group-commit.md) and one marker per segment | Real disk at 32,000 offered: 30,200 completed instead of 22,600-23,100, and a quiet wait of 1.6 s instead of 4.0-4.2. Batches and markers per request fell from 0.38-0.40 to 0.19. That run also had the next row. |
| Write-back that passes a durable write is no latency sample | **None shown:** at 45,000 offered, 27,700 with it and 33,800 without, within the disk's noise. It stays since the reported means need it. |
| No zeroes ahead of the journal under a queue | Metadata writes per request fell from 0.04 to 0.01. The goodput did not change. |
| Servers report their mean latency and present silence, and the host compares those | `erratic-device`: 0 false ejections instead of 5. A frozen survivor no longer wins. |
| No probes for a proof of over 10,000 operations per second, or on a server with 100 ms | Not measured apart |
| A hold has no limit while the source is saturated too and the target's credits would overflow | Loop device at 2 C: 4 volumes were left after 45 s instead of 17. One of them later overflowed, so the state now lasts 3 s. |
| Contended disks without a resync leave their share to the others, up to a fifth | Thaw at 3,250 IOPS: healed in 27 s instead of 40 |
| The copy that a guest's write must follow goes first | The same: longest wait 0.84 s instead of 3.6 |
| A blocked copy goes to the back | Not measured apart |
| A quiet flow may be three requests ahead | 24 disks behind 400 IOPS: 8 of 8 seeds met the quiet p99 of 300 ms. It had been 3 of 8, so that test had passed by its seed. |
| A drain also stops joins and that lead | They kept a load of 25 beside a window of 4, so no drain could test the queue. After an overload, a constant 180 ms waited 0.8 s instead of 7.6. |
| A mean over 375 ms with much faster operations is a queue | Not measured apart |
| The deadline of a hung or slow write grows with both servers' mean latency | The command: 0-2 false ejections instead of 1-149 |

## The command

On a separate machine with 32 cores, three runs each, with `--heal-timeout-seconds 55`. The first two columns are [the earlier runs](overload-collapse.md), on another machine of that kind. C was not measured, but the disk was saturated before each freeze.

| | 2.0.1 | Before | All but the last row | All |
| --- | --- | --- | --- | --- |
| False or repeated ejections | 122, 167, 181 | 153, 169, 194 | 79, 149, 1 | **2, 1**, 0 |
| Of those, on healthy servers | 1, 1, 1 | 3, 10, 10 | 0, 12, 1 | 0, **1**, 0 |
| Volumes left on the frozen replica | 0, 0, 0 | 0, 2, 1 | 0, 0, 0 | 0, 0, 0 |
| Mean write before the freeze, ms | 230-613 | 463-555 | 87-101 | 59-105 |
| p99 in the freeze, s | 0.5-1.6 | 7.1-8.3 | 0.3-0.4 | 0.3-0.4 |
| Longest wait, s | 25, 48, 23 | 50, 31, 39 | 24, 24, 1.3 | **36, 22, 18** |
| Healed, s | None | None | No, no, 34 | **No, no**, 50 |

The waits are in the resync, where the disk completed 18,100-20,000 of the 20,000. An independent model tester then found that the last change delayed the ejection of a failing disk beside a saturated one by up to 2 s,
since the fault raised its own allowance. The allowance is now at most three times the *faster* server's excess. The command was not repeated after that.

## The table

`bench/saturation.py --metadata-factor 1.25 --steady-seconds 8`, with C measured for 12-20 s, on four cores (eight for `real-disk`). These are all the runs that finished, of builds between the first landing and the last change.
The requirement asks for five per resource. No run had a wrong read. [The baseline](saturation-baseline.md) has 2.0.1, which was not run beside them.

| Resource | C | 0.85 C: longest wait; healed, s | 2 C: goodput ÷ C | false ejections | quiet wait, s | healed, s | After: p99; before, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `disk` | 21,717 | 0.56; 11 | 1.43 | 0 | 0.57 | 22 | 7; 15 |
| | 23,254 | 0.60; 12 | 1.18 | 0 | 0.64 | 22 | 30; 9 |
| | 21,452 | 0.59; 11 | 1.39 | 0 | 0.61 | 24 | 10; 11 |
| `loop-device` | 13,167 | 0.62; 23 | 1.32 | 0 | 1.26 | **Over 120** | 83; 93 |
| | 12,730 | Not run | 1.34 | 0 | 1.93 | **Over 120** | 48; 89 |
| | 12,739 | 0.67; 22 | 1.33 | 0 | **2.63** | **122** | 67; 88 |
| `real-disk` | 43,685 | **26.7**; 59 | **0.80** | 0 | **4.16** | **Over 100** | 14; 28 |
| `server-cpu` | 14,494 | **3.46**, before the freeze; 6 | 1.00 | 0 | 0.72 | **Over 120** | 19; 14 |

The real disk completed only 0.77 C in the worst phase of its run at 0.85 C. Its C came from 12 s, which may be too short, or the disk drifted.

`test_thaw_on_a_nearly_full_shared_device_heals` remains an expected failure. Two runs passed, and then 2 of 10 on the final build, always two at a time on eight cores. None ejected falsely, five healed late, and five waited 3-11 s.
One further run by itself failed too, with 3.1 s. The holds without a limit were the suspect, but [a closed window](write-back-window.md#waits-of-3-11-s-after-a-thaw) caused such waits.

## Wrong guesses

- "Write-back's short latency hides the queue." It does, but silences and refutations raised the base latency just as far without it.
- "Capping the base latency at 300 ms closes the window." The next refutation reopened it, 40 to 100 times per second.
- "A share of an eighth ends the resync sooner." The loop device did not heal in 120 s either, and a quiet volume waited 2.7 s. Its busiest volume has 70 MB to copy through one disk, which gets a 24th of the device.
- "A floor of four operations helps a starved busy volume." Its wait rose from 3.6 to 6.2 s: the cause was the order of the copies.
- "A source that reports a backlog is overloaded." Each release of held writes gives it one. It now also needs a mean latency of 45 ms, and half of the target's credits must be in use.

## Not done

- Quiet volumes waited 3-5 s on the real disk at about 1.5 C, before the rule for a mean over 375 ms. The 2.6 s on the loop device are not diagnosed; a full store stops the writes of quiet volumes too.
- `thaw-overload` misses its 120 s in most seeds. A rejoin waits for the source's whole queue, which a host lets grow to 8,192 writes.
- A replica that was ejected as slow still rejoins as soon as the ejections have relieved its server.
