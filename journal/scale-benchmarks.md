# Mass freeze and burst: first runs and bottlenecks

The first three sections are single runs with TLS and disks on tmpfs, on 32 cores shared with other jobs (load average 70 to 330). The
generator itself ran up to 945 ms late, so maxima are upper bounds. Current figures are in `docs/performance.md`.
[event-batching.md](event-batching.md) and [resync-latency.md](resync-latency.md) continue the last two sections.

## Freezes

400 volumes at 13,000 IOPS. No run had a wrong read or ejected a good replica.

| Scenario | Hosts | Longest wait |
| --- | --- | --- |
| 60 s freeze | 400 | About 600 ms at the ejection; 1,011 ms 30 s later, in a run whose generator was up to 498 ms late |
| 20 s freeze, control plane down | 27 | 584 ms |
| 15 s freeze, survivors with the reference tails at 2× load | 27 | 1,058 ms |
| Trickle; one hang in 1,000; writes frozen; reads frozen | 400 | 1,730; 1,730; 710; 449 ms |

The 50 ms read target could not be judged: reads took 44 to 85 ms before any fault.

Four 60 s outages run at once on the machine's one ext4 disk had waits of 5.2 to 5.5 s. The three timelines examined
peak in the same wall-clock seconds, after their ejections, and I/O pressure was 93%, which points at the shared
device. On tmpfs they took 405 to 909 ms, and a later single freeze on the disk took 868 ms.

## The hottest volume limits the burst

At 130,000 IOPS the busiest of 400 volumes takes 10,700, all on one disk per server. Scaled-down clusters hid this,
because their hottest volume is smaller. It reproduces on two cores:

```sh
bench/burst.py --volumes 1 --hosts 1 --peer-servers 1 --disks-per-server 1 --rate 1070 --working-set 264M \
  --load-threads 1 --writes 140000 --variants both-sides constant pauses
```

| Change, cumulative unless noted | Writes per variant | Reference tails | Constant 300 ms | Pauses |
| --- | --- | --- | --- | --- |
| Start: 1,024 requests per NBD connection | 70,000 | 8.3 s | 15.0 s | 8.2 s |
| 8,192 requests per connection | 70,000 | 1.3 s | 4.8 s | |
| 8,192 write credits instead of 2,048 (4,096 from here on) | 70,000 | 1.6 s | 6.2 s | 2.8 s |
| Write-back cache of 512 MiB instead of 128 (reverted) | 70,000 | 2.1 s | 125 s | 4.4 s |
| Write-back concurrency follows the outstanding writes | 140,000 | 5.5 s | 7.6 s | 5.7 s |
| The generator uses 16 connections | 140,000 | 1.2 s | 4.5 s | 2.8 s |

- Credits alone gained nothing, but 7,000 writes/s at 300 ms need 2,100.
- The larger cache was a wrong guess that exposed a real defect. With the journal full, writers waited for a
  checkpoint whose concurrency fell as the cache emptied, and nothing completed for 116 s. Write-back now runs at
  full concurrency while a request waits for space.
- Write-back was capped at 2,048 operations, or 6,800 a second at 300 ms. Lifting that showed no gain until the
  generator's own limit was removed (`load-generator.md`).
- In the last row the constant variant kept up for 15 s and then fell behind, at a load average of 180.

## Other findings

- Hedges were 18 to 33% of the reads under a constant 300 ms. Reads answered from memory kept the latency estimate
  low, and the no-progress rule bypassed the budget. That rule now also requires a faster alternative. With it and
  with prefilled volumes (not measured apart) they were 7.9%.
- A request costs 310 to 400 µs of CPU over all processes at 16,000 IOPS on 50 hosts. In the hosts 65% is kernel
  time, mostly wake-ups and loopback TCP. At that cost 130,000 IOPS need 40 cores. The one full-size attempt, on the
  saturated machine, completed 40,000 IOPS and ejected replicas of the overloaded shared server.
- A host has 48 threads on 32 cores, 32 of them gRPC's. 400 hosts use 19,000 of this machine's 32,768 pids.

## Quadratic scans in the mirror

The 4.5 s at a constant 300 ms was not CPU starvation. With raised priority the run still fell behind, to 6.8 s, and the
host thread's profile was mostly tree iteration. About 2,100 writes and 1,100 reads are outstanding there, and three
scans grew with that number, so any backlog increased itself:

| Scan | Replacement |
| --- | --- |
| Each read reply searched all pending writes for overlaps | `RangeIndex` |
| Each read reply retried all reads that lacked credit, and each such read woke the mirror | The retry stops at the first read that must wait |
| Each read's hedge deadline caused a pass over all requests | Deadlines share a pass, at an eighth of the hedge delay |

Afterwards, on an idle machine: 604 ms at a constant 300 ms, 1,240 ms with the reference tails and 1,377 ms with pauses.
The three changes were not measured apart, and the old code was not run on the idle machine.

## The full burst on 32 idle cores

- The first two attempts never reported. When a timeline sample took longer than its interval, the generator stopped
  reading commands. It now polls its input after every sample.
- Copying into and clearing new pages took 11 to 20% of the CPU, because a fresh virtual machine faults in its memory
  on first use. After a 48 GiB tmpfs file had been written and deleted, the copy fell from 9% to 1.7%.
- The slow-disk fault woke its thread once per operation. It now releases batches, at most 2 ms apart. Releasing only
  late raised the median from 20 to 22 ms, so a batch is centered on its delays. The generator also fills one connection
  before it uses the next. Neither gain was measured apart, and together they were not enough:

| Hosts | Peer servers | Offered IOPS | Completed | Cores | CPU per request |
| --- | --- | --- | --- | --- | --- |
| 400 | 4 | 130,000 | 90,000 | 32.0 | 355 µs |
| 27, one thread each | 2 | 130,000 | 112,600 | 29.9 | 265 µs |
| 14, one thread each; half the volumes and disks | 2 | 65,000 | 64,600 | 19.7 | 305 µs |

With 400 hosts, wake-ups and context switches are about 22% of the samples and AES-GCM is 5%. No function of the product
reached 0.5% in the first profiles.

## Guest p99 during a resync

On an idle machine it is 3.2 to 4.3 times the healthy 2 ms, and 1.42 times with a disk delay of 1 ms (p99 5 ms). On a busy
machine the default gave 13.8 ms, no event loop polling 13.1 ms, and 64 KiB copies without polling 23 ms. Those three runs
were too noisy to justify a change.

## Checks that the benchmarks lacked

A review found runs that should have failed and passed. Each new check was tried on a planted fault, with 20 volumes (300 in the fleet).

| Gap | Check now | Planted fault and result |
| --- | --- | --- |
| A missed target exited with 0 | Exit status 3 | The burst at 85% of its rate: 716 IOPS against 855 |
| The burst ignored the time between variants | The whole run's wait and ejections | Freezes before a variant: 3,021 ms and 20 ejections |
| An aborted variant could pass | Its write count | A 7 s freeze: 0 of 1,500 writes |
| The survivors' burst covered 10 s of the freeze | It lasts until the resync ends, or for 60 s after the thaw | |
| A read was exempt from 50 ms if it overlapped any write | Only if that write had waited 50 ms by the end of the read | Unit test: a 1 s read beside a 1 ms write counts |
| No state was checked during the freeze | Three checks, at the hosts if the control plane is down | A write to an idle volume: 1 degraded. Frozen survivors: 18 without a replica. |
| The resync storm ignored ejections | None of a good replica, and none after the thaw | A frozen source: 20. A second freeze of the target: 19. |
| Its p99 included up to 1 s of healthy time | Computed from the history, up to the last rejoin | |
| Samples every 40 ms undercounted the busiest second | Samples every 10 ms, and an upper bound | A limit of 22%: between 21.1 and 21.8% |
| One real host, outside the fleet's reconnect | Four, which restart under load during it | A frozen real server: 12 ejections |
| Any count passed as 400 ejections | At least 360 | An unknown server: 0 |
| "No lasting backlog" was not measured | Time until nothing waits and no call takes over 1 s for 5 s | etcd paused repeatedly for 32 s: 36 s against 30 |

- The upper bound of the busiest second is 0.4 points above the lower one at 10 ms. At 40 ms it would add 8% to a true 19%, and always fail.
  One late sample raises it too, so it is a target, and the lower bound remains the requirement.
- The first seconds on tmpfs are a lenient baseline for the p99: 2.0 ms, against 1.0 ms after the resync (27 hosts). Both are targets.
- A host's idle memory had been measured only after a restart: 57 MB. After 10 s at 5,000 IOPS with the reference tails it is 62 MB.

## Restart with large journals

`bench/server_restart.py --slow-disks` kills the server after 10 s of the burst's load per disk. The restart itself has no added delay,
because faults end with the process. Two restarts each:

| Disks and replicas | IOPS | Metadata read and written per disk, MiB | Restart, s |
| --- | --- | --- | --- |
| 6 on tmpfs, 100; no delay, 3 s of load | 3,250 | 92, 87 | 2.3, 2.2 |
| 6 on tmpfs, 100 | 32,500 | 236, 274 | 2.7, 2.8 |
| 2 on one shared ext4 disk, 34 | 10,800 | 228, 271 | 2.9, 2.8 |

## The read checker's search

The checker took 0.8 cores of the burst, in `std::map` searches that missed the CPU cache. It now keeps pointers in a B-tree, and finds the
end of a range by iteration instead of a second search. A single-threaded replay of the reference sizes and skew on 400 volumes, on a busy
machine, took 8.3, 7.0 and 8.4 µs per request before, and 3.4, 3.1 and 2.9 µs after, alternating. The two changes were not measured apart.

## Runs on two machines, before checksums and flow control

### Method

All processes, including the load generator, share one virtual machine with 32 AMD EPYC vCPUs. Machine A also ran builds and simulations on about eight of them, and machine B nothing else.
The hypervisor withholds cores at times, and the CPU time for the same work varies by half. The runs use NBD, TLS over loopback, disks on tmpfs, a server
bandwidth of 3 GiB/s and default timeouts. The [load generator](../bench/README.md#load-generator) is open loop and checks every read; no run had a wrong read
or an I/O error. A single figure is from one run. The commit is b86b997 on machine A, and bfaa513 on machine B unless stated.

Unless stated otherwise, 400 volumes on 400 host processes take 13,000 IOPS. Each has one replica on a shared 24-disk
server and the other on one of four more.

### Mass freeze

`bench/mass_freeze.py --data-directory /dev/shm` freezes the shared server for 60 s. The maxima include the thaw and the resync.

| | Three runs on B | One run on A | Target |
| --- | --- | --- | --- |
| Cores lost to the hypervisor before the freeze | 0, 8.8, 0 | 0.6 | |
| Longest write, ms | 512, 547, 510 | 510 | 750 |
| Longest read, ms | 29, 43, 30 | 31 | 50 |
| Longest read that overlaps a blocked write, ms | 432, 477, 490 | 490 | 2,000 |
| Longest delay of the generator itself, ms | 11, 40, 6 | 11 | |
| From the thaw until all are healthy, s | 8.7, 8.9, 8.8 | 8.6 | |

Every run ejected the frozen replica of the 360 written volumes and nothing else. Idle and read-only volumes stayed healthy.

| Variant, on A | Longest wait, of 2,000 ms |
| --- | --- |
| `--control-plane-down` | 523 ms, and 32 ms for a read |
| `--survivor-burst`: 130,000 IOPS and the reference tails on the survivors, through the freeze and the resync | 1,061 and 998 ms |
| The same with `--interface vhost-user` | 1,181 ms |

### Burst

`bench/burst.py` offers 130,000 IOPS to two servers, each with all 400 replicas. The reference tails are a disk latency with median
20 ms, p99 300 ms and maximum 900 ms. A run has over 10 million writes, and completes at least 128,400 IOPS in each busy variant.

| Disks, on A | Longest wait in three runs, ms | Through vhost-user | Ejections | Hedged reads | Cores |
| --- | --- | --- | --- | --- | --- |
| Reference tails on both sides | 1,159, 1,044, 1,131 | 1,149 | 0 | 0.7–0.8% | 14–15 |
| Reference tails on one side | 984, 970, 976 | 977 | 0 | 0.2% | 14–16 |
| Constant 300 ms | 654, 684, 696 | 671 | 0 | 1.1–1.2% | 14–16 |
| Reference tails and 300 ms server pauses | 1,327, 1,489, 1,509 | 1,364 | 0 | 1.9–2.1% | 14–16 |
| Nearly idle (48 IOPS), tails on both sides | 842, 751, 809 | 842 | 0 | 1.2–3.0% | 1.2 |
| Nearly idle, tails on one side | 421, 693, 862 | 901 | 0 | 0.3–0.7% | 1.1–1.2 |
| Target | 2,000 | 2,000 | 0 | 10% | |

- **The burst fails when the hypervisor withholds four or more cores.** The runs above lost at most 0.3. On machine B, commit dd65b31 passed one of three runs.
  Every variant that failed had lost 4–12 cores, and every one that passed at most 2.7 ([journal](event-batching.md#result)).

  | Run on B | Most cores lost in a variant | Longest wait, s | Ejections | Hedged reads |
  | --- | --- | --- | --- | --- |
  | 1 | 9.9 | **11.3** | **485** | **15.6%** |
  | 2 | 2.7 | 1.5 | 0 | 2.5% |
  | 3 | 12.0 | **6.7** | **60** | **19.9%** |

- A nearly idle variant has only 750 writes. In the simulator, a nearly idle disk with tails and pauses had no ejection in 30 million.
- Servers [report slow disks](idle-hedging.md) to their hosts, so a volume avoids them and rarely hedges between two slow ones. If one of two slow
  replicas freezes, a read waits eight times their latency.

`bench/partial_stall.py` covers disks that still complete some work. No good replica was ejected. On machine A:

| Fault | Longest wait (2 s: met) |
| --- | --- |
| One disk completes 10 operations per second | 1,709 ms |
| One operation in 1,000 hangs | 1,701 ms |
| Only writes freeze | 510 ms |
| Only reads freeze | 53 ms |

### Resync storm

`bench/resync_storm.py --data-directory /dev/shm` leaves 400 stale replicas that miss 2,375 MiB. Counters are sampled every 10 ms, so the
busiest second has a lower and an upper bound.

| | One run, beside other work | Target |
| --- | --- | --- |
| From the thaw until all are healthy, s | 5.7 | 5.9 |
| Mean time degraded after the thaw, s | 1.6 | |
| Guest p99 in the resync, ms (6.0 before the freeze) | **19.5** | 16.0 |
| Busiest second at the target's disk layer, % of the bandwidth | 18.3 to 24.7 | 20 |
| The same at a source | 5.5 to 5.9 | 20 |
| Bytes copied, % of the distinct blocks written | 96 | 125 |

The time target is 1.25 times what the limit allows, plus 1 s. The p99 may rise by half, or by 10 ms if that is more; this run missed that.
Guests and servers share the cores here, and late samples widen the bounds of the busiest second. The journal compares
[ways of pacing](resync-pacing.md) and [admission orders](resync-admission.md).

### Latency plots

![Latency through the mass freeze](../docs/images/freeze.png)

![Latency through the bursts](../docs/images/burst.png)

![Latency through the resync storm](../docs/images/resync.png)
