# Where the time goes: 400 replicas freeze, thaw and resync

`bench/mass_freeze.py --data-directory /var/tmp --freeze-seconds 15 --steady-seconds 5 --peer-servers 8`, at 13,000 IOPS, on 2.0.1 with the accounting by purpose.
This is the largest size that one machine allows: 400 volumes on 400 host processes and 9 servers with 24 disks each, on 32 cores and **one** virtual disk. The fleet has a device per disk.
The "machines" of the table are therefore the 360 written volumes, each with its own host.

Each cell has three runs. The hypervisor withheld 1, 26 and **240** CPU seconds from them. The third **failed**, with 40 extra ejections, 11 of them of good replicas.

| | Before | Freeze | Resync |
| --- | --- | --- | --- |
| Time | | Longest write: 0.54, 0.66, 1.23 s | Last rejoin: 10.9, 12.8, 18.4 s |
| Limit | | 0.3 s | 3.7 s |
| Time ÷ limit | | 1.8, 2.2, 4.1 | 2.9, 3.5, 5.0 |
| 50% of the volumes done, s | | 0.60, 0.60, 0.67 | 2.1, 2.0, 3.5 |
| 90% | | 0.76, 0.78, 0.76 | 5.8, 5.6, 7.2 |
| Last | | 1.2, 1.4, 1.4 | 10.9, 12.8, 18.4 |
| Median write, ms | 12, 23, 43 | 1.6, 1.7, 9.3 | 39, 43, 71 |
| p99 of all requests, ms | 128, 136, 126 | 323, 336, 906 | 277, 306, 1,409 |
| Longest write, ms | 280, 243, 723 | 537, 659, 1,230 | 746, 969, **3,131** |
| CPUs computing, % | | 13.5, 12.9, 16.7 | 22.3, 23.1, 23.0 |
| sending, with encryption | | 5.4, 5.5, 10.0 | 7.2, 7.8, 7.1 |
| in the file system and the block layer | | 3.4, 3.4, 3.9 | 4.9, 4.7, 5.6 |
| switching and waking threads | | 4.1, 3.2, 4.2 | 4.8, 3.8, 4.2 |
| idle | | 73.6, 75.0, 65.2 | 60.8, 60.5, 60.2 |
| Of 32 CPUs, idle with disk I/O pending | 21.9, 22.1, 21.0 | 21.7, 22.0, 17.2 | 18.4, 18.5, 16.9 |
| Mean write; its journal batch at the device, ms | 23; 16, 33; 23, 47; 31 | 14; 1.5, 16; 2.5, 70; 12 | 60, 65, 179 |
| Device operations per request | 2.7, 2.6, 2.3 | 1.6, 1.7, 1.7 | 3.5, 3.3, 2.9 |
| Device MiB/s | 429, 431, 409 | 250, 252, 257 | 583, 558, 517 |

## How it was counted

- **The freeze's limit** is the 300 ms pause that a healthy disk may make. Nothing can tell a freeze from it sooner.
- **The resync's limit** is the shared device. The 864 MiB must be read once and written once. Such a device delivered at most about 900 MiB/s in [other runs](overload-collapse.md), and the guests take 430.
  That leaves 1,728 ÷ 470 = 3.7 s. The 20% of the configured 3 GiB/s would allow 1.4 s.
- **Done** is the time of the ejection's or the rejoin's event, from just before the `fault freeze` command or from the thaw.
- **The shares** are from `perf record -a -g` over the first 5 s of each phase, 4,600 samples each, classified by the functions on the stack. For the resync that is about the time to 90%.
- The resync's batch latency is omitted: it includes the operations that the freeze held.

## Why the last were last

- **Freeze: they had nothing to wait for.** The last to eject were nearly idle volumes, ranks 190 to 358, with 6-11 writes per second. A replica is ejected only when a write needs it, and the
  longest gap among so many volumes is about 0.7 s. No guest waits in that tail. A write waits for the 500 ms of `stall_timeout`, and not for hardware.
- **Resync: more work.** The last were the busiest volumes, with ranks 0 and 1 last in every run. They have the most dirty blocks, are admitted last, and copy to one disk each, within that disk's 25.6 MiB/s. Half of the
  time is this tail. Starting the largest early would shorten it, and would lengthen the mean time that volumes are degraded.

## What stands in the way

The CPUs are idle for 60-75% of the time, and two thirds of a write's latency is at the device. So the disk is busy, and needs less to do. Before the freeze, a request causes 1.1 journal batches, 0.9 write-backs, 0.11 stored marks and
0.10 progress probes, and 34 KiB of traffic for 11 KiB of data. The resync copies in operations of about 11 KiB. [The redesign](overload-redesign.md) starts there.
