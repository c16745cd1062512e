# Why a nearly full disk collapses

## Problem

`bench/mass_freeze.py --data-directory /var/tmp --freeze-seconds 15 --steady-seconds 5 --peer-servers 8 --rate 20000` did not heal after the thaw, and guests waited for tens of seconds. A prototype without capacity probes
on slow disks, with fewer progress probes and with group commit fixed a throttled loop device, but not this command. So the servers now count their operations by purpose, and
[a patch](../experiments/overload_causes/README.md) removes each suspected cause by a switch.

## Result

| Cause | Evidence | Certainty |
| --- | --- | --- |
| 1. **The command asks for all that the device has, or more.** The freeze hides that, since it halves the writes. | C was 13,000-28,000 on such machines. The collapse also occurs with no fault. With six other causes removed, the command still fails. | Shown |
| 2. **Capacity probes** multiply at about 450 ms of latency. | From 0.01 to 0.08-0.16 operations per request, and up to half of the device's bytes. Without them: 3 false ejections instead of 259. | Shown |
| 3. **Equal devices eject each other**, and each ejection adds a resync. | Without ejections for slowness, 0-3 false ejections remain instead of up to 259. The backlog remains. | Shown |
| 4. **Every batch rewrites its segment's marker** until one such write has completed, so markers grow with latency. This is new. | From 0.02 to 0.11-0.14 per request: a fifth to a third of the journal's writes. | Shown. Beside the prototype at 1.15 C, one marker cut the false ejections from 75 to 40 and from 93 to 3. |
| 5. **The journal and the write-back are two writes per write**, and batches are small until the queue is long. | 0.6 batches and 0.9 write-backs of 2.0 operations per request | Shown; it sets C |
| 6. **A backlog makes the journal grow into unwritten parts of its sparse file**, where durable writes are slower. This is new, and concerns only files. | The first 10 s at 28,000 IOPS completed 21,998 and 21,604 per second, and 23,328 and 28,061 with journals that had been written. | Likely: two alternating pairs |

Causes 2, 3, 4 and 6 make an overload last. They do not start it. The first guess was a further hidden feedback, and the main answer is plainer: **the rate was fixed, and the disk's capacity drifts by a factor of two**.

## The command itself

32 cores, 400 hosts, one run each, with a resync timeout of 35 s. The hypervisor withheld 130-290 CPU seconds from each.

| Switches | Before: mean write, ms; device MiB/s | Resync: device latency, ms; MiB/s | Markers; capacity probes per request | Longest wait, s | Extra ejections | Healed |
| --- | --- | --- | --- | --- | --- | --- |
| None | 176; 559 | 1,172; 416 | 0.11; 0.08 | 21.7 | 51 | No |
| `cpg`, as the prototype | 241; 565 | 542; 522 | 0.05; 0 | 15.5 | 230 | No |
| `cpgmwe` | 68; 412 | 383; 505 | 0; 0 | 21.5 | 3 | No |

The device is saturated before the freeze. A request costs 32 KiB there, so 20,000 need about 630 MiB/s, and the resync comes on top. The device gave 420-570.
No overload control can keep 2 s at that load. It can only avoid the ejections and keep the goodput.

Without any fault, 28,000 IOPS on a machine with a C of about 26,000 fell to 13,000-17,000 within 10 s, and ejected 232 replicas in 50 s. Capacity probes then took 290-540 of 760-1,050 MiB/s.

## The command with the device model and disk format 5

**The command still fails, and efa9938a is no better on it than bb4060c.** It ejected more good replicas, and its writes waited longer in the freeze.

The two builds ran alternately on an otherwise idle machine with 32 cores and ext4 on a virtual disk, with `--heal-timeout-seconds 55` and the seeds 1 to 3. Both used the script and the load generator of efa9938a.
For bb4060c, `SIDEWINDER_BUILD_DIRECTORY` selected the program, and the script's count of moves was replaced by 0. The hypervisor withheld 2-27 of about 1,500-1,700 CPU seconds per run. Each cell lists the three runs in order.

| | bb4060c | efa9938a |
| --- | --- | --- |
| Longest wait, s | 25.3, 48.0, 22.7 | 49.8, 31.4, 39.2 |
| Ejections beyond the expected 360 | 122, 167, 181 | 153, 169, 194 |
| Of those, replicas on other servers than the frozen one | 1, 1, 1 | **3, 10, 10** |
| Volumes with no in-sync replica outside the frozen server, in the freeze | 0, 0, 0 | **0, 2, 1** |
| Automatic moves | Has none | 1, 0, 0 |
| Healed within 55 s | No, no, no | No, no, no |
| Wrong reads, errors and unanswered requests, of 1.6-1.7 million | 0, 0, 0 | 0, 0, 0 |
| Before the freeze: mean write, ms | 320, 613, 230 | 479, 555, 463 |
| Before the freeze: p99, s | 1.5, 3.1, 1.1 | 2.9, 4.6, 2.3 |
| Freeze: completed per second | 20,400, 20,680, 20,334 | 20,395, 20,544, 20,463 |
| Freeze: mean write, ms | 161, 174, 43 | **753, 827, 855** |
| Freeze: p99, s | 0.9, 1.6, 0.5 | **7.1, 7.9, 8.3** |
| Resync: completed per second | 18,350, 17,410, 19,377 | 17,490, 18,225, 18,669 |
| Resync: p99, s | 19.6, 42.4, 15.6 | 43.5, 22.5, 27.9 |
| Resync: CPU cores | 13.1, 12.2, 12.3 | 9.6, 9.6, 9.5 |
| Device operations per request: before; freeze; resync | Not counted | 1.4-1.5; 1.2; 1.4 |
| Device MiB/s: before; freeze; resync | Not counted | 607-632; 454-470; 529-543 |

The disk was saturated before the freeze in all six runs, so none could keep 2 s. C was not measured beside them, and they say nothing about 0.85 C.
With efa9938a, the operations per request are the same in the resync as before the freeze. But overload alone should eject nothing, and it did.
Neither those ejections nor the longer waits in the freeze are diagnosed: the logs were not kept. The waits of bb4060c are shorter than the 95-103 s first seen, probably because those runs continued for 120 s after the thaw.

## Each switch by itself

`compare_causes.py` measures C, and then runs 8 s of load, an 8 s freeze and a resync of at most 20 s (25 s on machine A1) for each variant on the same cluster. Machines A have 8 cores and 16 hosts, and B 32 cores and 400 hosts.
Each row is one run. The operations are per 100 requests in the resync.

| Key | Switch | Key | Switch |
| --- | --- | --- | --- |
| `c` | No capacity probes | `k` | A stored mark every 5 s |
| `p` | One progress probe per latency | `bs` | A fixed base latency of 2 ms, and no growth of the window in silence |
| `g` | Group commit | `e` | No ejection for slowness |
| `m` | One marker per segment | `w`, `h` | Later write-back; no pacing of writes to a resync's target |

| Machine, C, load | Variant | Longest wait, s | False ejections | Healed, s | Device latency, ms | Journal | Write-back | Markers | Progress; capacity probes |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| A1, 26,551, 1.0 C | None | 6.0 | 181 | No | 747 | 29 | 84 | 12 | 9; 16 |
| | `cpg` | 1.8 | 0 | 18 | 111 | 39 | 98 | 3 | 8; 0 |
| | `cpgmkbs` | 1.6 | 0 | 13 | 45 | 44 | 95 | 0 | 6; 0 |
| | `cpgmke` | 1.4 | 0 | 26 | 37 | 48 | 99 | 0 | 7; 0 |
| B1, 22,579, 1.0 C | None | 7.2 | 259 | No | 451 | 42 | 56 | 11 | 8; 8 |
| | `c` | 1.7 | 3 | No | 187 | 47 | 90 | 5 | 7; 0 |
| | `g` | 1.7 | 1 | No | 175 | 41 | 100 | 3 | 7; 2 |
| | `cpg` | 1.7 | 0 | No | 74 | 41 | 99 | 2 | 7; 0 |
| A2, 28,409, 1.0 C | `m` | 3.5 | 7 | No | 168 | 33 | 99 | 0 | 11; 8 |
| | `c` | 3.2 | 25 | No | 241 | 29 | 97 | 7 | 11; 0 |
| | `p` | 4.9 | 156 | No | 327 | 24 | 86 | 6 | 6; 16 |
| | `g` | 4.4 | 79 | No | 258 | 19 | 94 | 4 | 12; 12 |
| | `bs` | 9.7 | 48 | No | 125 | 28 | 89 | 3 | 7; 2 |
| | `e` | 3.5 | 0 | No | 389 | 31 | 97 | 9 | 10; 6 |
| | `w` | 12.7 | 4 | No | 420 | 28 | 67 | 6 | 10; 4 |
| | None | 5.3 | 0 | No | 522 | 33 | 102 | 14 | 10; 8 |
| B2, 24,903, 1.15 C | `cpg` | 10.4 | 75 | No | 247 | 20 | 84 | 4 | 5; 0 |
| | `cpgm` | 3.0 | 40 | No | 130 | 30 | 92 | 0 | 5; 0 |
| | `cpgbs` | 12.1 | 45 | No | 98 | 29 | 82 | 3 | 4; 0 |
| | `cpgw` | 2.9 | 11 | No | 87 | 32 | 72 | 3 | 6; 0 |
| A3, 26,033, 1.15 C | `cpgm` | 2.5 | 3 | No | 115 | 26 | 97 | 0 | 7; 0 |
| | `cpg` | 3.4 | 93 | No | 147 | 23 | 96 | 4 | 6; 0 |
| | `cpgw` | 17.5 | 67 | No | 807 | 13 | 53 | 4 | 6; 0 |
| | `cpge` | 26.2 | 1 | No | 1,078 | 10 | 73 | 5 | 5; 0 |
| | `cpgmkew` | 6.6 | 1 | No | 146 | 24 | 72 | 0 | 7; 0 |

The counts per request repeat well. Waits and ejections do not: the last run of A2 ejected nothing without any switch, and its steady phase had waited 8.9 s. So rank only large differences.
In the two worst runs of A3, the device delivered about 590 MiB/s instead of 930.

Four more series on machine B lost 1,000-2,200 CPU seconds each to the hypervisor, and their capacity changed by up to four times within the run. They show what such a machine does, and rank nothing.

| C, load | Variant: longest wait in s, false ejections, healed in s |
| --- | --- |
| 26,456, 1.0 C | `p`: 16.5, 128, no. `m`: 30.1, 4, no. `bs`: 38.4, 19, no. `e`: 13.8, 0, no. |
| 13,415, 1.15 C | `cpgw`: 11.5, 89, no. `cpge`: 0.7, 0, 9. `cpgmkbsew`: 0.6, 0, 7. `cpg`: 1.4, 0, 11. |
| 15,130, 1.0 C | `w`: 1.4, 0, 17. `bs`: 21.6, 29, no. `c`: 14.8, 5, no. None: 13.4, 7, no. |
| 14,938, 1.15 C | `cpgbs`: 3.9, 4, no. `cpgm`: 2.9, 0, 17. `cpgh`: 0.6, 0, 11. None: 1.7, 0, no. |

## Wrong guesses

- **"The window's base latency runs away, so pin it."** It does run away, and `bs` cuts the device's latency to a quarter. But the longest wait rose in most runs. Probably the frozen server's 24 disks,
  which carry half of the writes, then get the same small window as each of the 192 others.
- **"Progress probes."** `p` saves 0.03 operations per request, and changed nothing else.
- **"Membership records."** They stay at 0.01-0.03 per request.
- **"The resync starves the guests."** In the collapse it is 0.05 operations per request, and is starved itself. The step at the thaw is the guests' own writes, which go to both replicas again.
- **"Later write-back is free."** It saves a third of the write-backs on this small working set, and helped in B2, but had long waits in A2 and A3. It also uses more of the sparse journal.
- Five seconds of steady load are one checkpoint delay, so they omit about a fifth of the write-back. That made 20,000 IOPS look sustainable.

## A saturated disk that slows down

Two servers have limits of 100 and 150 MiB/s, and a closed loop of 64 KiB writes saturates the first. Its limit then falls to 3 MiB/s. Two runs per cell.

| Longest wait, s | 1 disk, depth 32 | 1 disk, depth 64 | 8 disks, depth 16 |
| --- | --- | --- | --- |
| da9f91e | 1.65, 1.67 | 1.70, 1.64 | 1.74, 1.79 |
| 2.0.1 | **3.17, 3.54** | **3.47, 3.11** | **4.07, 4.09** |
| 2.0.1 with `no_sampled_rate` | 1.32, 1.39 | 1.32, 1.34 | 1.34, 1.43 |

**Cause.** `CapacityMeter::MeasureMaxCapacity` reports at least `DeviceWindow::GetSampledRate`, the rate under the last long queue, so that a rate which the window has imposed is no evidence. That sample lives for 2 s
plus twice its latency. Until it expires, the disk claims its old capacity. With equal limits the fault showed in only two of seven runs, because the queue forms on either server.
The switch is no fix by itself: the sample protects a disk whose latency has risen, and those tests were not run without it.

A server whose CPU quota falls from 0.2 to 0.01 cores has a similar regression, which is **not diagnosed**. Guests waited 1.8, 2.0 and 2.0 s at da9f91e, and 2.7, 3.2 and 4.6 s at 2.0.1. `trusts_old_reports`, which reverts
[the rule on missing reports](bugs/overload/missing-report-counts-as-no-capacity.md), gave 1.5 and 2.2 s. But `no_sampled_rate`, which should not matter there, gave 1.6 and 2.3 s.
