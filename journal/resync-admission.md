# Resync admission and the resync storm

## Problem

When a server returns, 400 resyncs share one background limit. The limit fixes the time until the last volume is
healthy. The order decides how long the average volume runs on one replica.

## Options

`bench/resync_storm.py --hosts 20 --peer-servers 2 --rate 4000 --freeze-seconds 20 --working-set 4M
--server-bandwidth 150M`: 400 volumes, 24 memory-backed disks, about 430 MiB written in the freeze, which is 14.4 s at
the limit. Seeds 1 to 3, run alternately, on a machine whose cores were all busy with other work.

| Admitted per disk | Mean time degraded after the thaw, s | Until all are healthy, s |
| --- | --- | --- |
| All | 9.8, 9.5, 9.9 | 17.1, 16.6, 17.2 |
| 2, in arrival order | 6.8, 6.7, 6.5 | 16.2, 16.0, 16.2 |
| **2, smallest first** | 5.0, 5.1, 5.2 | 15.9, 15.8, 16.2 |
| 1, smallest first | 5.2, 4.7, 4.8 | 16.6, 15.6, 16.1 |

Admitting few gains 32% by itself, and the order gains a further 24%. One per disk is about as good as two, but lets
one slow source idle the disk, so the default is two. `admission_order = "arrival"` remains as a switch.

Three rules were added by reasoning and have unit tests, but no measurement of their own:

- A waiting resync ranks as half its size every 10 s, so small ones cannot starve it.
- A resync that is 16 times smaller than every active one is admitted at once. Otherwise two rebuilds would block a disk
  for hours.
- An admitted resync that has no request waiting and moved under 256 KiB in 500 ms stops counting against the limit.

## The storm at full size

400 volumes on 400 hosts, 13,000 IOPS, servers of 1 GiB/s, TLS, `--working-set 4M`, load average 100 to 150 on 32 cores.

| Freeze | Busiest second at the target | Copied, of the distinct blocks | All healthy; time of those blocks at the limit | Guest p99 in resync; healthy |
| --- | --- | --- | --- | --- |
| 20 s | 18.6% | 89% | 6.0 s; 5.1 s | 281 ms; 19 ms |
| 30 s | 18.8% | 88% | 6.1 s; 6.1 s | 33 ms; 14 ms |

Fewer bytes are copied than were written, because a guest write during resync reaches the target and cleans its blocks,
and zeroed ranges carry no data.

**These runs missed the goal of a guest p99 within 1.25 times.** In the first run the benchmark polled `volume list`, which
queries all 400 hosts, during the resync only; it now polls the event log. The second run gave 2.4 times. Thirteen of the
smaller runs gave 0.8 to 20 times. All nodes shared the same saturated cores. `resync-latency.md` has the cause,
and the interval and the window for a server's admissions that followed from it. The tables here are from before those changes.
