# Past measurements

These are the figures that the manual had before release 3.0.0, from a dozen commits. "Current" means the code of the time of each run.
[The runs for release 3.0.0](release-measurements.md) replace them.

## Performance in a freeze, a burst and a resync

### Method

The full burst is of commit 6b55d95, and ran beside a chaos test. The other figures are of commit 6098842. All processes, including the load generator, share one otherwise idle virtual machine with 32 AMD EPYC vCPUs. The runs use NBD,
TLS over loopback, a server bandwidth of 3 GiB/s and default timeouts. The [load generator](../bench/README.md#load-generator) is open loop and checks every read;
no run had a wrong read or an I/O error. Misses are in bold. [The journal](scale-benchmarks.md#runs-on-two-machines-before-checksums-and-flow-control)
has latency plots and more variants of earlier commits.

Unless stated otherwise, 400 volumes on 400 host processes take 13,000 IOPS. Each has one replica on a shared 24-disk
server and the other on one of four more.

### Mass freeze

`bench/mass_freeze.py --data-directory /var/tmp --freeze-seconds 15 --steady-seconds 5 --peer-servers 8` freezes the shared server, which has eight peers. All disks are files on one ext4 virtio disk,
which the guests and the resync share. These runs are of 1f74dd6.

| Five runs on ext4 | Result | Target |
| --- | --- | --- |
| Longest write in the freeze, ms | **553, 514, 534, 561, 520** | 750; the goal is 400 |
| Longest write overall, ms | **851**, **1,211**, 648, 678, **1,474** | 750 |
| Longest read in the freeze, ms | **232**, 34, **51**, **79**, 31 | 50 |
| Longest read overall, ms | **433, 361, 271, 180, 67** | 50 |
| Longest read that overlaps a blocked write, ms | 528, 895, 506, 517, 481 | 2,000 |
| Ejections of good replicas | 0, 0, 0, 0, 0 | 0 |
| From the thaw until all are healthy, s | 10.0, 12.7, 12.5, 8.1, 11.6 | |

Every run ejected the frozen replica of the 360 written volumes and nothing else. In the freeze, a write waits for the `stall_timeout` of 500 ms;
[lower values](overload.md#lower-timeouts) eject healthy replicas in a burst. The overall maxima are all in the resync.
Before the freeze, writes took up to 417 ms on this disk, and reads up to 56 ms.

The result depends on the disk. Where the p99 was 300–570 ms before the freeze, c40f1c0 **failed three of three runs**: two did not end in 330 s, and one ejected **11** good replicas and
waited **25 s**. Alternating runs of da9f91e ejected no good replica, and waited 1.1–1.7 s. Of four runs of 7316b62 on another machine, **one did not end** in 100 s. The others ejected no good replica, and waited 0.8–1.0 s.

### Burst

`bench/burst.py` offers 130,000 IOPS to two servers, each with all 400 replicas. The disks are on tmpfs, with injected latency. The reference tails have a median of
20 ms, a p99 of 300 ms and a maximum of 900 ms.

| One run on tmpfs | Longest wait, ms | Completed IOPS | Ejections | Hedged reads | Cores |
| --- | --- | --- | --- | --- | --- |
| Reference tails on both sides | 1,511 | 129,400 | 0 | 0.7% | 16.1 |
| Reference tails on one side | 1,047 | 129,500 | 0 | 0.8% | 20.6 |
| Constant 300 ms | 928 | 128,500 | 0 | 0.8% | 15.2 |
| Reference tails and 300 ms server pauses | 1,495 | 129,300 | 0 | 1.9% | 17.4 |
| Nearly idle (48 IOPS), tails on both sides | 534 | 47 | 0 | 3.3% | 1.6 |
| Nearly idle, tails on one side | 901 | 49 | 0 | 0.7% | 1.6 |
| Target | 2,000 | 95% of the offered | 0 | 10% | |

- The table is from earlier code. Three runs of all variants with `--writes 1000000` at c40f1c0, with random seeds, had longest waits of **7,227** (with **1** ejection), 1,548 and 1,329 ms.
  The hypervisor withheld CPU time in the first two. Alternating runs of da9f91e waited **6,924**, **11,785** and **7,997** ms, with **1**, **20** and **1** ejections.
  Four runs of 7316b62 had no ejection, and waited **9,374**, 1,352, 1,693 and 1,316 ms. In the first, the hypervisor withheld 3.6 cores during one variant.
- A nearly idle variant has only 750 writes. In the simulator, a nearly idle disk with tails and pauses had no ejection in 30 million.
- Servers [report slow disks](idle-hedging.md) to their hosts, so a volume avoids them and rarely hedges between two slow ones. If one of two slow
  replicas freezes, a read waits eight times their latency.

#### With half the cores

`taskset -c 0-7 bench/burst.py --overloaded --variants both-sides pauses --writes 600000 --seed N` offers the same load on 8 cores. Requests queue, and nothing should be ejected.

| Seed, on tmpfs | 1 | 2 | 3 | 4 | 5 |
| --- | --- | --- | --- | --- | --- |
| Ejections, all of healthy replicas | **50** | 0 | 0 | 0 | 0 |
| Longest wait, s | 62.7 | 21.7 | 17.8 | 19.6 | 26.9 |
| Completed k IOPS: tails; with pauses | 7; 36 | 15; 35 | 28; 39 | 22; 31 | 21; 30 |
| Longest delay of the generator itself, s | 8.1 | 1.2 | 0.9 | 2.3 | 4.2 |

The evidence for all 50 ejections was a disk without progress, for 5 s in the one event examined. Seed 1 was the first burst after the machine started.
Release 4ed11a3 ejected 491–517 replicas in [three similar runs](overload.md#servers-that-are-short-of-cpu-time).

### Partial stalls

`bench/partial_stall.py --data-directory /dev/shm --fault-seconds 8` covers disks that still complete some work. No good replica was ejected.

| One run on tmpfs | Longest wait (2 s: met) |
| --- | --- |
| One disk completes 10 operations per second | 1,602 ms |
| One operation in 1,000 hangs | 1,701 ms |
| Only writes freeze | 509 ms |
| Only reads freeze | 47 ms |

The default timeouts come from a [simulated sweep](stall-detector.md):

![False ejections against the longest wait](../docs/images/stall-detector.png)

### Resync storm

`bench/resync_storm.py --data-directory /dev/shm` freezes the shared server for 60 s, after which its replicas miss 2,373 MiB. Counters are sampled every 10 ms, so the
busiest second has a lower and an upper bound.

| | One run on tmpfs | Target |
| --- | --- | --- |
| From the thaw until all are healthy, s | 5.2 | 5.8 |
| Mean time degraded after the thaw, s | 1.2 | |
| Guest p99 in the resync, ms (1.9 before the freeze) | 2.6 | 11.9 |
| Longest wait, including the freeze, ms | 509 | 2,000 |
| Busiest second at the target's disk layer, % of the bandwidth | 18.5 to 19.7 | 20 |
| The same at a source | 4.9 to 5.3 | 20 |
| Bytes copied, % of the distinct blocks written | 95 | 125 |

The time target is 1.25 times what the limit allows, plus 1 s. The p99 may rise by half, or by 10 ms if that is more. In the three freezes on one ext4 disk
above, it was **224–289 ms** in the resync, against 48–128 ms before the freeze. The journal compares
[ways of pacing](resync-pacing.md) and [admission orders](resync-admission.md).

`tests/integration/mirroring/test_resync_progress.py` measures single resyncs:

| Case | Result |
| --- | --- |
| A guest writes 8 MiB/s, and resync may use 2 MiB/s | 15.5 MiB copied for 15.3 MiB dirty, in 8.5 s |
| The target or the source is killed or loses power, with half of 32 MiB done | 32 MiB copied in all |
| The same for the host | Nothing is copied twice; 16.5–18.3 MiB are hashed |

### Full volumes

These are the cases of [`bench/full_volumes.py`](../bench/README.md#full-volumes) for one volume, on an idle machine with a noisy virtual disk: medians and ranges of six alternating runs of 2–3 s.
They precede group commit. The [journal](write-limits.md) has the method and the limits.

| Workload | Share of the raw disk | Ratio to 2.0.1 | The same on tmpfs |
| --- | --- | --- | --- |
| 4 KiB writes beyond the checksum cache | 0.92 (0.59–1.81) | | |
| Reference traffic beyond that cache | 0.61 (0.42–0.69) | | |
| 4 KiB writes at depth 1, twelve runs | | 1.03 (0.93–1.12) | |
| 4 KiB writes at depth 128 | | 0.98 (0.93–1.07) | **0.89** (0.84–0.98) |
| The same, misaligned | | 1.08 (0.95–1.16) | 0.99 (0.94–1.11) |
| 512-byte writes | | 1.00 (0.96–1.22) | **0.86** (0.81–1.02) |
| Random 1 MiB writes | 0.52 (0.39–0.80) | 1.72 (1.19–3.12) | |
| Sequential 1 MiB writes | 0.46 (0.25–0.56) | 0.98 (0.41–1.08) | |

The host's thread limits one volume with two replicas to about 750 MiB/s of writes through NBD and TLS. At 4,600 IOPS of reference traffic, the write p99 was 1.7–20 ms.

### Cost of checksums

These figures compare one store on a real disk with release 4ed11a3, which has no checksums: medians and ranges of four alternating runs
on an idle machine. The [journal](checksums.md#against-4ed11a3) has the method.

| Workload | 4ed11a3 | Current | Change |
| --- | --- | --- | --- |
| Reference traffic at depth 128, k IOPS | 64 (60–73) | 62 (57–73) | -2% |
| Reference traffic at depth 1, k IOPS | 6.6 (5.8–7.7) | 6.0 (5.8–6.4) | -8% |
| The same: median write, µs | 173 (154–193) | 185 (178–193) | +7% |
| The same: median read, µs | 69 (58–78) | 96 (92–101) | **+40%** |
| Sequential overwrites of 256 KiB, k IOPS | 7.8 (7.2–9.0) | 6.9 (6.0–7.2) | -12% |
| Uniform 4 KiB writes over 24 GiB, k IOPS | 17 (17–19) | 13 (12–17) | **-27%** |
| Uniform 4 KiB reads over 24 GiB, k IOPS | 164 (142–182) | 72 (64–84) | **-56%** |

At depth 1 the old release also polls, at 2.5 times the CPU time. Large overwrites reach the disk twice unless they are sequential or
cover [whole extents](../docs/disk-format.md#journal): an aligned 1 MiB on a 4.6 TB disk.

`sidewinder-store-simulated-load` counts the device operations and bytes of one store on a simulated disk; the [journal](split-blocks.md) has them for misaligned and first writes.

With a full cache, a store with 4.6 TB takes 52 MiB of memory per TB. One with 0.54 TB takes 116, since the cache has at least 32 MiB.
The cache covers 3 GiB of data per allocated TiB, and at least 4 GiB per disk.

## Data path performance

With a few thousand IOPS over many volumes, a request takes a host half of the CPU time that it took at commit 4ed11a3. A server takes 0.7 to 0.9 at peak, and 0.4 in a burst.
One busy volume on fast disks reads about twice as fast. On thin traffic, a host takes 1.2 to 1.3 times the CPU time of a minimal program.

### CPU time per request

```sh
bench/cpu_cost.py --compare old OLD_BUILD/bin/sidewinder --data-directory /var/tmp --seconds 1.5 --warm-up-seconds 1.2
```

The benchmark alternates 4ed11a3, the current code and the *floor*. The floor (`bench/floor`) only receives, encrypts, mirrors, writes once
and replies, on one or two threads that never poll. Workloads with a rate have Poisson arrivals and the reference mix of sizes; the others are 4 KiB.
A host's CPU time is per guest request, and a server's is per request that it receives. TLS is on, and 4ed11a3 has no checksums.

All processes share one 32-core virtual machine, and all ext4 disks are files on one device. **Other jobs kept that machine busy**.
Cells are the median (range) of three runs through NBD, or seven at 500 and 5,000 IOPS. Times are in µs.
The rows with 24 disks and the burst ran on 8 cores with `--hosts 2`. With 24 disks on ext4, the one device is near its limit.

| Workload | Figure | 4ed11a3 | Current | Floor | ÷ 4ed11a3: NBD; vhost-user | ÷ floor |
| --- | --- | --- | --- | --- | --- | --- |
| 15 volumes, 500 IOPS, ext4 | Host CPU | 184 (145–373) | 151 (127–189) | 122 (92–160) | 0.82; 0.84 | 1.24 |
| | Median latency | 705 (549–2,261) | 762 (631–958) | 713 (541–2,654) | 1.08; 1.06 | |
| 15 volumes, 5,000 IOPS, ext4 | Host CPU | 167 (161–178) | 84 (79–93) | 65 (60–79) | 0.50; 0.47 | 1.30 |
| | Median latency | 664 (524–2,687) | 729 (614–2,884) | 532 (459–3,113) | 1.10; 1.30 | |
| 24 disks, 11,000 requests/s, tmpfs | Server CPU | 85 (83–87) | 58 (55–58) | 40 (39–40) | 0.68; 0.66 | 1.46 |
| | Median latency | 647 (487–1,147) | 410 (340–512) | 475 (426–614) | 0.63; 0.67 | |
| The same on ext4 | Server CPU | 111 (101–122) | 97 (87–99) | 50 (47–57) | 0.87; 0.79 | 1.9 |
| | Median latency | 2,081 (1,606–3,178) | 6,881 (3,965–186,647) | 2,556 (745–2,589) | 3.3; 2.2 | |
| An eighth of a burst: 3 disks, 13,750 requests/s, tmpfs | Server CPU | 104 (89–105) | 43 (42–47) | 32 (31–34) | 0.41; 0.41 | 1.33 |
| | Median latency | 1,024 (942–1,212) | 1,376 (836–1,540) | 426 (320–737) | 1.34; 1.42 | |
| 15 volumes, writes at depth 1, ext4 | Host CPU | 263 (249–270) | 57 (55–59) | 38 (38–39) | 0.22; 0.20 | 1.5 |
| | Server CPU | 229 (229–230) | 87 (65–96) | 33 (30–34) | 0.38; 0.29 | 2.6 |
| | Median latency | 1,229 (1,180–1,442) | 1,049 (1,032–1,196) | 713 (713–754) | 0.85; 0.93 | |
| The same at depth 8 | Host CPU | 17 (15–21) | 11 (10–11) | 23 (17–24) | 0.67; 0.64 | 0.5 |
| | Server CPU | 23 (21–27) | 24 (23–27) | 21 (16–22) | 1.07; 1.02 | 1.1 |
| | Median latency | 2,949 (2,753–3,473) | 3,277 (2,884–3,310) | 3,310 (3,310–4,325) | 1.11; 1.02 | |
| One volume, depth 128, tmpfs | Write, k IOPS | 85 (69–101) | 102 (98–117) | 169 (120–212) | 1.20; 1.41 | 0.60 |
| | Read, k IOPS | 146 (134–190) | 267 (160–295) | 135 (102–177) | 1.83; 2.28 | 2.0 |
| One volume, depth 128, ext4 | Write, k IOPS | 35 (17–40) | 32 (32–36) | 32 (19–36) | 0.92; 0.93 | 1.0 |
| | Read, k IOPS | 85 (42–101) | 91 (87–112) | 87 (41–109) | 1.07; 1.16 | 1.05 |
| One volume, depth 1, ext4 | Median read | 118 (115–122) | 123 (111–124) | 254 (229–258) | 1.04; 0.99 | 0.5 |
| | Median write | 279 (262–1,262) | 287 (260–319) | 442 (401–455) | 1.03; 1.08 | 0.65 |
| 1 MiB overwrites, depth 8, ext4 | MiB/s | 420 (249–775) | 394 (245–448) | 746 (253–758) | 0.94; 0.97 | 0.53 |

| Target, against 4ed11a3 | Result |
| --- | --- |
| Host: 0.6× the CPU time | **missed** at 500 IOPS, where the floor has 0.66×; met at 5,000 |
| Host: within 1.3× of the floor | met at 500 IOPS; at the limit at 5,000 |
| Server at 11,000 requests/s: 0.6×, and within 1.3× of the floor | **missed**, 0.66–0.68× and 1.46× on tmpfs, 0.79–0.87× and 1.9× on ext4 |
| Server in a burst: 0.25× | **missed**, 0.41×, where the floor has 0.31× |
| Many volumes: 2× the IOPS per core | met at depth 1, 3.2–4.0×; **missed** at depth 8, 1.0–1.1×, where the floor has 1.0× |
| One volume on tmpfs: 2.2× the writes, 1.6× the reads | met for reads; **missed** for writes, where the floor has 2.0× |
| Latency at depth 1: 0.8× | **missed** |
| Median latency: at most 1.2× | **missed** with 24 disks on ext4 and in the burst. Uncertain at 5,000 IOPS through vhost-user: 1.30× above, and 1.00× in a second series of 15 runs |

At low rates, most of the time goes to wake-ups, system calls and cold caches. At depth 128 the limit is the one server thread of each replica's disk.
[The journal](cpu-per-request.md) has the profiles and the gain of each change.

A server's [shared threads](server-threads.md#shared-threads) may raise the latency of a nearly saturated device.
`thread_sharing = "never"` turns them off, for about a third more CPU time at peak.

### IOPS per core

Thousands of guest requests per CPU second of the host and both servers, in the same runs. The tag `baseline` is the first complete version, which has no checksums.

| Workload | `baseline` | 4ed11a3 | Current | ÷ `baseline`: NBD; vhost-user |
| --- | --- | --- | --- | --- |
| 15 volumes, writes at depth 1, ext4 | 3.6 (3.3–3.8) | 1.4 (1.4–1.4) | 4.4 (4.0–5.4) | 1.22; 1.52 |
| The same at depth 8 | 12 (12–13) | 16 (14–18) | 17 (16–18) | 1.37; 1.45 |
| One volume, writes at depth 128, ext4 | 22 (21–27) | 25 (18–30) | 21 (21–24) | 0.95; 0.91 |
| The same for reads | 57 (52–61) | 61 (44–71) | 56 (54–65) | 0.98; 0.98 |
| One volume, writes at depth 128, tmpfs | 36 (31–36) | 45 (41–50) | 36 (35–40) | 1.01; 1.00 |
| The same for reads | 72 (69–73) | 100 (94–116) | 94 (77–103) | 1.32; 1.30 |
| One volume, writes at depth 1, ext4, where the threads poll | 2.5 (2.2–3.1) | 1.1 (1.1–1.3) | 1.1 (0.9–1.1) | 0.42; 0.40 |

### Cores to provide

These figures are the rows above times the rate. They exclude interrupts, the kernel's work queues and a network card's driver.

| Node | Load | Cores of the daemon |
| --- | --- | --- |
| Host with 15 volumes | Peak: 500 IOPS | 0.1 |
| | Burst: 5,000 IOPS | 0.4 |
| Server with 24 disks | Peak: 11,000 requests/s | 1.1 on ext4 |
| | Burst: 110,000 requests/s | 4.7 on tmpfs; no real disk was fast enough to measure it |

Give a host one core and a server at least 6, or 16 if its disks can deliver a burst. In the [fleet](../docs/fleet-performance.md), a server's whole machine used 3.7 cores
at peak, and machines with 3 cores were overloaded.

### Against the disk and other systems

`bench/data_path.py` compares one busy volume with the raw disk, Ceph and QEMU's quorum driver. `bench/volume_operations.py` times imports, resyncs and
unaligned writes. [The journal](data-path.md#figures-of-release-100) has their figures for release 1.0.0, which had no checksums.

#### Full volumes and bulk copies

Medians (ranges) of three alternating runs on an idle machine with 32 cores, where all disks are files on one ext4 device. Cold requests are of 4 KiB, at depth 128.
The commands are `bench/full_volumes.py --ceph --spread-gib 96 --dense-mib 1024 --seconds 4 --raw-seconds 3` and `bench/bulk_copy.py --sparse --data-mib 640`.

| Workload | Sidewinder | Compared with | Ratio | Target |
| --- | --- | --- | --- | --- |
| Cold writes, k IOPS | 36 (24–38) | Ceph 16.2: 12 (9–15) | 2.6 (2.5–2.9) | 3, **missed** |
| Cold reads, k IOPS | 85 (84–94) | Ceph 16.2: 51 (50–51) | 1.7 (1.7–1.9) | 3, **missed** |
| Move with `background_fraction = 1` and a high `disk_bandwidth`, MiB/s | 511 (503–623) | The raw disk | 0.71 (0.70–0.83) | 0.75, **missed** |
| Import with `nbdcopy`, MiB/s | 421 (411–440) | The raw disk | 0.65 (0.65–0.75) | 0.75, **missed** |
| Import with `qemu-img convert`, MiB/s | 288 (275–297) | The raw disk | 0.47 (0.45–0.47) | 0.75, **missed** |

The raw disk took 40 (9–47) k mirrored writes and 183 k reads per second. A cold read also reads its checksum page, so it gets about half of that.
Ceph's requests go only to the first block of each 2 MiB, which fits its cache. A move or an import takes most of [one core of the host](bulk-copies.md#results).

With `--disks-per-server 24` on three busy cores, where that data fits the caches, writes had 0.51 (0.50–0.62) of the raw disk and took 2.4 device operations. Reads had 0.21, and the reference mix 0.34.

## Fleet performance

### Real daemons on many machines

[`bench/multi_machine.py`](../bench/README.md#several-machines) ran on virtual machines: one per server, one per 16 hosts and their load generator, and up to three
for etcd and the controllers. A server's 24 disks are sparse files on one ext4 virtio disk, with direct I/O. Each host has 15 volumes. TLS is on and every read is checked.
Traffic passes through user-space tunnels that take about one core of each machine, and processor speeds differ by up to a factor of two.

The runs have the customer's density: 13 servers with 406 replicas each, and 176 hosts at 500 IOPS, on 25 machines with 6 cores. Each starts on empty disks with 20 s at 55,000 IOPS.
Then follow 20 s at 88,000, 15 s with a server frozen, and 30 s for its resync. Quiet volumes are the less busy half. **No run had a wrong read or an I/O error.**

| Run | Most withheld cores: a server; a host machine | Median host machine's p99 before the freeze, ms | Longest wait, s | The same of quiet volumes | Ejections without a fault |
| --- | --- | --- | --- | --- | --- |
| 1 | 3.2; 3.6 | 369 | **11.9** | 1.6 | 0 |
| 2 | 3.3; 2.7 | 596 | **6.1** | **2.1** | **3** |
| 3 | 2.3; 3.8 | 516 | **22.1** | **5.2** | **20** |
| 4, on other machines | 2.8; 3.7 | 143 | **3.3** | **2.2** | **3** |
| Release 2.0.1, first | 3.8; 2.9 | 159 | **26.5** | 1.8 | **7** |
| Release 2.0.1, second | 1.6; 1.7 | 89 | 0.7 | 0.6 | 0 |

**The 2 s were missed in every run.** The longest waits of the first three were on host machines, or in steps with a server, from which the hypervisor withheld over half of the cores. Single busy volumes also waited up to 3.6 s, and others 2.4 s,
when no machine had lost that much over the step. On a starved host machine the busiest volume waits longest, because its [send window](../docs/overload.md#where-requests-wait) limits it. The third run's ejections coincided with such a machine.

**The tail latency is worse than in release 2.0.1.** These virtual disks slow down for a few seconds every 35 s. Write-back then keeps a longer queue at the device, which delays each sync of a disk file many times over.
[The journal](fleet-density.md) has every run, also those on 4 cores. They preceded a small change to that limit on write-back. The current code has not run on more machines.

The full fleet of 4,000 hosts and 300 servers has not run on real file systems. On tmpfs, [an earlier version](real-fleet.md#553-machines) carried 2 million IOPS with a
server frozen, but kept the 2 s only up to 1 million, and ejected healthy replicas.

### Control plane

`bench/fleet_scale.py --data-directory /dev/shm` runs three real controllers and three etcd members with 4,000 hosts and 300 servers that
have no data path, on one 32-core machine. Ranges are three measurements in one run of commit 88774b5.

| 60,000 volumes | One machine | Real daemons on 113 machines, older code | Target |
| --- | --- | --- | --- |
| Create and attach all | 45 s | 118 s, by 4,000 `volume provision` commands | 300 s: met |
| `status` | 0.23–0.28 s | 0.23–0.41 s | 1 s: met |
| `volume list --json` | 1.6–1.8 s | 2.5–4.6 s | 5 s: met |
| About 400 ejections visible | 0.4–0.5 s | each within 0.8 s | 2 s: met |
| The same as a controller; etcd's leader is killed | 0.5 s; 2.4 s | | |
| All hosts reconnect | 13.4 s | | |
| The backlog ends after the reconnect; those two failovers | 14.2 s; 5.8 and 6.7 s | | |
| Controller memory | 1.4 GiB | 1.3 GiB | |

The failovers and the reconnect caused no rebuild, and no ejection on four real hosts at 2,000 IOPS. A backlog ends when nothing waits and no
call fails or takes over 1 s for 5 s. On 113 machines, the six measurements of each query
ran outside the load steps. The ejections are those of three frozen servers under 100,000–150,000 IOPS, timed from each ejection until `status` counts it.

Each command opens a TLS connection, which costs a controller more than the request does. For many volumes, keep one
[API](../docs/api.md) connection open or use `volume provision`:

| Commands | Controller CPU per created and attached volume |
| --- | --- |
| `volume create`, then `volume attach` | 20–25 ms |
| `volume provision` with 15 volumes | 6–7 ms |

### One node

| On 32 cores | Result | Target |
| --- | --- | --- |
| Idle host with 15 volumes (`bench/host_daemon.py`) | 0.5–0.6% of a core; 39 MB, and 58 MB after a burst of 5,000 IOPS | 1% and 64 MB: met |
| Longest wait across a restart of that host | 0.24 s | 1 s: met |
| The same with 100 volumes | 0.33–0.45 s | 1 s: met |
| Restart of a server with 24 disks and 400 fully allocated replicas, 118 TB (`bench/server_restart.py --full-logs --hosts 40`), on tmpfs with 32 cores | 4.2–4.5 s | 10 s: met |
| That server's peak memory per stored TB; with two disks, in a burst; the same [after a crash in a burst](server-restart.md#overwritten-payloads) | 60 MB; 76 MB; 71 MB | 100 MB: met. The last is not measured for a burst without overwrites |
| That server's memory | 3.4 GiB, or 29 MiB per stored TB | |

The server receives SIGKILL under 13,000 IOPS from 400 hosts, so it replays its journals. Its peer stays down, and the time ends
when 914 MiB from all 400 replicas have been read and checked. The disks are sparse files on tmpfs: the extent tables are complete
and in random order, but only those 914 MiB hold data. On one ext4 disk with direct I/O, 40 hosts and 4,000 IOPS, it took 3.3–3.4 s.

## Overload on ten machines

Ten machines at commit 9008e63, with an MTU of 9,000: 4 servers with two disk files on ext4, and 5 hosts, with 4 cores each. 30 volumes send 256 KiB requests (90% writes) at depth 32
for 20 s, beside 5 quiet volumes at 10 IOPS. One run per row; no read was wrong.

| Real limit | False ejections | Quiet volumes' p99, ms |
| --- | --- | --- |
| Disks at 80 MiB/s | 0 | 428–520 |
| One disk at 50 MiB/s and three at 100, of which one freezes for 6 s | 0 | 315–914 |
| Servers' links at 300 Mbit/s | 0 | 231–298 |
| Hosts' links at 300 Mbit/s | 0 | 77–125 |
| Disks at 400 IOPS: the first 3 s of 16 KiB requests at depth 64, in four runs with the device window of 6b55d95 | 0 | 371–1,098 |

Linux applies these disk limits in periods of 100 ms, so a saturated disk's own latency is 100–200 ms.

## Queries on 12 saturated cores

These are the ranges of three runs of `bench/fleet_scale.py` with 60,000 volumes. Its 4,000 hosts and 300 servers have no
data path, and share 12 saturated cores with the controllers and etcd.

| Query | Time |
| --- | --- |
| `volume show`, `events --volume` | 0.05–0.12 s |
| The busiest volumes of a host or a disk | 0.08–0.17 s |
| The busiest volumes of a server | 0.2–0.5 s |
| The busiest, slowest or degraded volumes of the fleet | 1.5–4.5 s |
| The dashboard's overview, a search or a page of volumes | 0.1–0.6 s |
