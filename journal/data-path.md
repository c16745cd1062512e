# Closing the data path's gaps

**Problem.** The first run of `bench/data_path.py` on an idle machine showed small writes at the disk's limit, but write
latency of up to 2.3 times the disk's, sequential transfers at half to two thirds of its bandwidth, and 10 µs of host CPU time per write where
4 µs seemed possible. [docs/data-path-performance.md](../docs/data-path-performance.md) has the roofline.

Unless stated, cells are the median (range) of three alternating 1 s runs on an idle machine, through NBD with TLS, with
one option changed at a time. Identical runs differ by up to 30%, so smaller gains cannot be seen.

## Polling (changed)

| Poll duration | Read at depth 1, µs | Write at depth 1, µs | k reads/s | k writes/s per core |
| --- | --- | --- | --- | --- |
| None | 294 (281–336) | 573 (565–603) | 90 (79–96) | 16.5 (15.1–17.6) |
| 50 µs | 287 (265–297) | 553 (510–593) | | |
| 250 µs | 176 (175–208) | 452 (391–612) | 101 (87–115) | 12.3 (11.0–13.7) |
| Second series: 250 µs, but 50 µs above depth 4 | | 432 (405–602) | | |
| **Second series: 500 µs, but 50 µs above depth 4** | 179 (162–183) | 373 (361–408) | 88 (78–93) | 16.4 (15.5–17.1) |

250 µs was the worst choice for writes. A durable write takes about that long, so polling switched on and off from run to
run at depth 1, and at depth 128 it cost a quarter of the IOPS per core. The lengths of its waits do not tell a loop which case it is
in, so the host and the server now report their queue depth to it. The price is three busy cores for one guest that writes
back to back at depth 1, and perhaps a tenth of the read rate at depth 128.

## Congestion control (changed)

In the host's profile of sequential writes, `tcp_write_xmit` took 32% and timer interrupts 8%. The machine's default
is BBR, which paces with high-resolution timers.

| | Sequential write, MiB/s | Sequential read, MiB/s | k writes/s | k reads/s |
| --- | --- | --- | --- | --- |
| BBR | 498 (392–679) | 1,108 (929–1,187) | 31 (31–40) | 92 (91–95) |
| **Reno** | 728 (651–729) | 1,227 (1,087–1,257) | 39 (37–40) | 88 (78–93) |

BBR reached 620–702 MiB/s in the first series, so the gain is between 10% and 45%. Reno was preferred to CUBIC because
an unprivileged daemon may always select it. Only loopback was measured, not a network with loss.

## Large discards (changed)

A guest can send hundreds of 1 GiB discards at once. They shared a few journal batches, and were applied without a pause,
which stopped every other replica of the disk. Limiting them in the request scheduler was rejected on paper: each portion
would cost a disk round, 10 s in all on a slow disk. The store now makes them durable together and applies 1 GiB per loop
iteration. `bench/large_discard.py --volume-gib 200`, one run each on a busy machine:

| | Discard, ms | Longest wait of another volume, ms |
| --- | --- | --- |
| At once | 296 | 293 |
| **1 GiB per iteration** | 172 | 23 |

## What gained nothing

The first three are in `experiments/loop_batching`.

| Guess | Result |
| --- | --- |
| Wake-ups dominate at depth 128, so space the loop's iterations by 1 or 2.5 µs per outstanding request, with `DEFER_TASKRUN` | 15.8 and 15.8 k writes/s per core, against 16.5 without polling. Reads fell from 90 to 83 and 71 k/s. Sleeping is only 9–19% of the profiles. |
| Write-back refills its queue one request at a time, so refill 24 at once | 28 (27–36) against 31 (28–32) k writes/s |
| The NBD socket's send buffer limits large reads | 1,167 (1,021–1,234) against 1,155 (1,113–1,170) MiB/s |
| Huge pages for the heap make pinning and copying cheaper | 29 (25–36) against 31 (28–32) k writes/s; 610 against 654 MiB/s written |
| Transfer 1 MiB per connection and iteration instead of 272 KiB | 1,312 (1,087–1,458) against 1,227 MiB/s read, which does not justify the longer turns. 96 KiB gave 854. |
| Unaligned writes are slow because write-back reads and writes their two blocks separately | On a busy machine, 53–61% of the aligned rate with one read per pair, and 60–63% at `baseline`. The block layer probably merges them already. Reverted: see the commit "Complete both blocks of an unaligned write with one read". |

In that last series, aligned writes ran at 21.2 (21.1–23.1) k/s against `baseline`'s 23.7 (23.6–24.3). The idle machine
did not show this loss.

The remaining profile is flat: no function of ours has more than 3% of a thread. The next steps would be structural:
several threads per volume and per disk, receiving directly into payload buffers, and registered buffers for direct I/O.

## Vitastor on an overloaded machine

The first comparison ran at load averages of 55–105. Vitastor's cost per request was lower there, and ours was not.

| | Vitastor 3.2.3 | TLS | Plaintext |
| --- | --- | --- | --- |
| k writes/s | 11.8 (11.6–14.3) | 24.6 (21.8–25.2) | 25.6 (22.0–25.7) |
| k writes/s per core | 10.1 (9.1–12.7) | 13.8 (13.8–15.1) | 16.2 (13.7–16.3) |
| k reads/s | 36 (32–40) | 38 (36–42) | 38 (36–43) |
| k reads/s per core | 25.5 (25.4–25.8) | 27.9 (26.4–29.3) | 27.7 (26.0–28.6) |
| Write at depth 1, µs | 1,278 (1,244–1,776) | 1,065 (1,026–1,091) | 1,172 (1,067–1,510) |
| Read at depth 1, µs | 199 (187–208) | 181 (177–280) | 304 (176–363) |

## No reproducible loss since 1.0.0

After [event batching](event-batching.md), two short series on tmpfs showed 7–8% fewer random writes than release 1.0.0 (a4057af).
We suspected `IORING_SETUP_DEFER_TASKRUN`, and also built the new code with 1.0.0's `COOP_TASKRUN` instead. Three longer series ran on
otherwise idle 32-core virtual machines, with `bench/data_path.py --data-directory /dev/shm --systems nbd-tls vhost-tls`.

| Series | New commit | Pairs | Method |
| --- | --- | --- | --- |
| 1 | efe5858 | 19 | `--volume-mib 256 --seconds 2 --cases write`. A new cluster per run, and the builds in random order, about 12 s apart. |
| 2 | efe5858 | 10 | `--volume-mib 1024 --seconds 2`, three cases. A new cluster per run, and 1.0.0 always first, 30 s apart. |
| 3 | a1c6f46 | 16 | The script's functions, with 1024 MiB and 1 s. One running cluster per build, replaced after two pairs; the same vhost-user driver for all; random order, about 2 s apart. |

Cells are the median (range). A change is the geometric mean of the pairs' ratios to 1.0.0, with its 95% confidence interval.

| Series | Figure | 1.0.0 | New | Change, % | With `COOP_TASKRUN`, % |
| --- | --- | --- | --- | --- | --- |
| 1 | NBD, k writes/s | 81 (67–99) | 79 (68–101) | −2 ± 5 | −4 ± 3 |
| 1 | NBD, k writes/s per core | 23.4 (21–29) | 23.3 (22–30) | −1 ± 4 | −2 ± 3 |
| 1 | vhost-user, k writes/s | 80 (67–88) | 78 (71–90) | 0 ± 3 | −1 ± 3 |
| 1 | vhost-user, k writes/s per core | 33.2 (28–37) | 32.7 (29–37) | 0 ± 3 | −1 ± 3 |
| 2 | NBD, k writes/s | 63 (44–80) | 63 (37–75) | −6 ± 22 | |
| 2 | NBD, k writes/s per core | 21.0 (18–25) | 20.6 (13–25) | −7 ± 18 | |
| 2 | NBD, k reads/s | 104 (86–139) | 93 (83–109) | −10 ± 12 | |
| 2 | NBD, k reads/s per core | 34.1 (29–44) | 30.6 (27–37) | −8 ± 11 | |
| 2 | NBD, write at depth 1, µs | 120 (106–150) | 126 (102–184) | +12 ± 14 | |
| 2 | vhost-user, k writes/s | 72 (67–89) | 65 (57–85) | −9 ± 7 | |
| 2 | vhost-user, k writes/s per core | 30.6 (29–38) | 28.6 (26–37) | −6 ± 6 | |
| 2 | vhost-user, k reads/s | 110 (95–132) | 110 (79–132) | −1 ± 14 | |
| 2 | vhost-user, k reads/s per core | 68.1 (57–78) | 67.2 (54–83) | −2 ± 12 | |
| 2 | vhost-user, write at depth 1, µs | 100 (89–117) | 120 (85–209) | +21 ± 18 | |
| 3 | NBD, k writes/s | 68 (48–74) | 69 (44–77) | +2 ± 6 | −3 ± 6 |
| 3 | NBD, k writes/s per core | 22.2 (16–24) | 22.1 (15–24) | +1 ± 6 | −1 ± 5 |
| 3 | NBD, k reads/s | 111 (91–135) | 114 (81–137) | 0 ± 6 | |
| 3 | NBD, k reads/s per core | 35.4 (29–43) | 36.3 (28–42) | −1 ± 6 | |
| 3 | NBD, write at depth 1, µs | 119 (103–235) | 120 (103–297) | +1 ± 8 | +4 ± 7 |
| 3 | vhost-user, k writes/s | 71 (49–79) | 69 (48–80) | −1 ± 6 | +1 ± 5 |
| 3 | vhost-user, k writes/s per core | 30.8 (23–36) | 30.5 (23–35) | −1 ± 4 | +1 ± 5 |
| 3 | vhost-user, k reads/s | 104 (75–126) | 113 (82–133) | +7 ± 5 | |
| 3 | vhost-user, k reads/s per core | 67.0 (45–81) | 68.2 (50–81) | +4 ± 4 | |
| 3 | vhost-user, write at depth 1, µs | 105 (93–165) | 102 (89–154) | 0 ± 10 | 0 ± 8 |

The guess was wrong: `COOP_TASKRUN` gains nothing, so the event loop is unchanged. Series 1 and 3 show no loss, but cannot exclude one of
a few percent.

Series 2 does show a loss through vhost-user. It probably is drift: the hypervisor withheld up to 5 s of CPU time per run, against 0.4 s
in series 1, and its pairs were furthest apart. That is not proven. Series 1 had the same commit but a smaller volume and no reads, and series 3
had the same workload but also the later savings in the server's CPU time.

## Figures of release 1.0.0

They were measured before checksums were added.

### Method

The machines are KVM guests with 32 AMD EPYC cores, Debian 12 and one virtio disk with a write-back cache. All processes
share one machine and use loopback TCP. **Both copies share the one disk**, in fully written ext4 files, so the raw disk's
write rates are halved below. Every write is durable. The peers use no encryption.

```sh
bench/data_path.py --seconds 2 --volume-mib 1024
```

One fio job uses one filled volume through NBD, after a warm-up of 1 s. Random requests are 4 KiB, at depth 128 unless stated,
and sequential ones are 1 MiB at depth 8. A run of writes spans about 20 checkpoints, and reads precede it, so they come from
the disk. "Per core" counts every process, fio included, but no kernel threads. Cells are the median (range) of three
alternating runs. The machines drift by tens of percent: **compare only within a table.**

The tables are from release 1.0.0. In 16 alternating pairs of runs on tmpfs with TLS, the last code without checksums differs from it by the
amounts below (geometric mean and 95% confidence interval). [The journal](data-path.md#no-reproducible-loss-since-100)
has the method and two more series, of which one had 9% fewer writes through vhost-user.

| | Write IOPS | Write IOPS per core | Read IOPS | Read IOPS per core | Write latency at depth 1 |
| --- | --- | --- | --- | --- | --- |
| NBD | +2 ± 6% | +1 ± 6% | 0 ± 6% | −1 ± 6% | +1 ± 8% |
| vhost-user | −1 ± 6% | −1 ± 4% | +7 ± 5% | +4 ± 4% | 0 ± 10% |

### Against the disk

An otherwise idle machine. `baseline` is the first complete version, commit 8876db6.

| | Raw disk | `baseline`, TLS | TLS | Plaintext |
| --- | --- | --- | --- | --- |
| Write, k IOPS | 35 (30–38) | 29 (25–42) | 35 (34–39) | 38 (29–41) |
| First write to a new volume, k IOPS | | 41 (27–44) | 31 (31–39) | 39 (37–39) |
| Write, k IOPS per core | | 13.2 (12.7–16.7) | 15.8 (15.3–17.6) | 17.7 (15.5–19.0) |
| Read, k IOPS | 128 (80–190) | 77 (71–94) | 86 (64–90) | 96 (86–107) |
| Read, k IOPS per core | | 26 (25–32) | 29 (25–29) | 30 (28–34) |
| Write at depth 1, µs | 273 (203–327) | 779 (518–979) | 400 (382–425) | 395 (382–449) |
| Read at depth 1, µs | 113 (90–188) | 312 (285–360) | 167 (151–193) | 150 (148–187) |
| Sequential write, MiB/s | 827 (726–956) | 299 (288–569) | 696 (417–722) | 815 (708–880) |
| Sequential read, MiB/s | 1,678 (1,313–2,558) | 814 (726–1,039) | 1,148 (980–1,159) | 1,740 (1,464–1,945) |

The raw disk has one fio job per file. The IOPS rows are within `baseline`'s range.

### Against peers

An otherwise idle machine. vhost-user uses `sidewinder-vhost-driver` instead of fio.

| | Ceph 16.2 RBD | QEMU 7.2 quorum | TLS | TLS, vhost-user |
| --- | --- | --- | --- | --- |
| Write, k IOPS | 12.6 (12.5–13.0) | 1.7 (1.6–1.8) | 37 (36–43) | 39 (38–41) |
| Write, k IOPS per core | 1.4 (1.4–1.5) | 1.3 (1.3–1.5) | 16.1 (15.4–17.7) | 26 (22–26) |
| Read, k IOPS | 27 (24–31) | 10.6 (8.4–11.5) | 86 (86–90) | 89 (83–92) |
| Read, k IOPS per core | 3.6 (3.6–4.3) | 5.2 (4.2–5.4) | 29 (28–30) | 54 (54–61) |
| Write at depth 1, µs | 1,819 (1,811–2,027) | 894 (872–976) | 361 (340–378) | 330 (322–396) |
| Read at depth 1, µs | 489 (427–501) | 456 (410–552) | 168 (160–178) | 148 (124–156) |
| Sequential write, MiB/s | 464 (436–465) | 345 (324–361) | 672 (604–673) | |

Vitastor 3.2.3, the fastest peer, ran with its own fio engine. It was measured only on a **busy** machine, at a load average
of about 35. [The journal](data-path.md#vitastor-on-an-overloaded-machine) has a busier series, with worse ratios.

| | Vitastor | TLS | Plaintext |
| --- | --- | --- | --- |
| Write, k IOPS | 12.6 (12.6–14.3) | 26.5 (19.5–27.5) | 21.2 (20.4–27.0) |
| Write, k IOPS per core | 6.2 (5.7–6.7) | 13.7 (12.7–14.0) | 13.2 (12.7–13.9) |
| Read, k IOPS | 50 (50–55) | 76 (38–82) | 49 (42–93) |
| Read, k IOPS per core | 18.5 (18.5–19.7) | 26.5 (22.9–27.2) | 25.3 (23.5–29.6) |
| Write at depth 1, µs | 1,190 (1,075–1,284) | 479 (470–1,284) | 1,081 (440–1,402) |
| Read at depth 1, µs | 316 (289–407) | 163 (154–164) | 270 (145–377) |
| Sequential write, MiB/s | 325 (320–355) | 516 (460–530) | 438 (410–493) |
| Sequential read, MiB/s | 1,162 (1,121–1,164) | 891 (508–1,348) | 705 (620–1,095) |

### Memory-backed disks

Random writes, with `--data-directory /dev/shm --volume-mib 256 --seconds 1 --connections 3`. A volume has one host
thread, and one disk on each server.

| | k IOPS | k IOPS per host core |
| --- | --- | --- |
| NBD, TLS | 88 (84–92) | 87 (83–92) |
| NBD, plaintext | 123 (100–135) | 125 (100–135) |
| vhost-user, TLS | 83 (72–94) | 114 (92–129) |
| vhost-user, plaintext | 111 (88–115) | 165 (131–174) |
| vhost-user, TLS, `--volumes 8` | 509 (437–531) | 87 (78–90) |

### Targets

Ratios of medians, through NBD. The peer is Vitastor.

| Target | TLS | Plaintext |
| --- | --- | --- |
| Write: 80% of the disk | met, 100% | met, 109% |
| Write: 2× the peer | met narrowly, 2.1× | **missed**, 1.7× |
| Read: 80% of the disk | **missed**, 67% | **missed**, 75% |
| Read: 2× the peer | **missed**, 1.5× | **missed**, 1.0× |
| Writes per core: 2× the peer, 3× in plaintext | met narrowly, 2.2× | **missed**, 2.1× |
| Reads per core: the same | **missed**, 1.4× | **missed**, 1.4× |
| Write latency: half the peer's | met in two of three runs, 0.40× | **missed**, 0.91× |
| Read latency: below the peer's | met, 0.52× | met, 0.85× |
| Sequential write: 80% of the disk | met narrowly, 84% | met, 99% |
| Sequential read: 80% of the disk | **missed**, 68% | met, 104% |
| First writes: within 1.5× of overwrites | met, 1.1× | met, 1.0× |
| Writes per host core: 120,000, 250,000 in plaintext | **missed**, 87,000 | **missed**, 125,000 |
| Near-linear to 8 threads (vhost-user) | **missed**, 6.1× | not measured |

Plaintext trails TLS only on the busy machine, where the other jobs' load varied between runs.

### Roofline and profile

The work of a 4 KiB write, counted from the code. A batch is whatever one event loop iteration finds. The percentages below
are from single `perf` runs on the busy machine.

| Stage | System calls | Copies | Encryptions | Wake-ups | Device rounds |
| --- | --- | --- | --- | --- | --- |
| NBD client | several per request | 1 | | 1 per batch | |
| Host | about 9 per batch | 4; 6 with TLS | 2 | up to 3 per batch | |
| Each server | about 4 per batch | 2 | 1 | 2 per batch, and write-back | 1, and a write-back later |

| Limit | Floor | Measured | What fills the gap |
| --- | --- | --- | --- |
| Latency at depth 1 | The disk, plus 22 µs for two polled round trips | Disk + 54 µs (read), + 127 µs (write) | The client's own wake-up. A write waits for the slower of two flushes. |
| Reads through one NBD connection | The disk | 86,000 | fio uses 80–95% of a core. Over vhost-user the servers use one core, and 70% of that is in the kernel. |
| Host CPU time per TLS write | About 4 µs: two batched sends of 1.6 µs, and a receive | 8.8 µs (vhost-user) | TCP sends with loopback delivery 25%, request handling 25%, copies 10%, encryption 9%, sleeping 9%. NBD adds 2.7 µs. |
| Server CPU time per write on the disk | 12 µs, as for fio on the raw disk | 18 µs | 60% of the total is in the kernel, mostly direct I/O. |
| Sequential reads with TLS | The disk | 1,148 MiB/s | The host thread copies each byte three times and decrypts it. It also waits 25% of the time, since only 8 MiB are in four stages. |

Polling cuts the latency at depth 1 by over a third, and occupies one core of a process while a guest sends requests back to back.
Data connections use Reno congestion control, unless a route locks another algorithm.

### Other operations

An otherwise idle machine, with 1 GiB of data and the background limit out of the way:

```sh
bench/volume_operations.py --seconds 2 --data-mib 1024 --set server.disk_bandwidth=20G
```

| Operation | Result | Probable limit (not profiled) |
| --- | --- | --- |
| Aligned 4 KiB writes, k IOPS | 39 (37–43) | The disk |
| 512-byte writes, k IOPS | 26 (24–26) | Write-back first reads the block |
| Unaligned 4 KiB writes, k IOPS | 21 (20–22) | The same for two blocks |
| Degraded 4 KiB writes, k IOPS | 62 (57–64) | The disk, with one copy |
| Resync after 3 s of those, s | 4.2 (4.1–4.3) | 64 scattered copies in flight |
| Import with qemu-img; with nbdcopy, s | 1.9 (1.8–2.0); 1.8 (1.8–2.0) | The sequential write rate |
| Rebuild of a replica (`volume move`), s | 2.7 (2.7–2.7) | 1 MiB in flight |
| After a host crash: first read; reconciled, s | 0.09 (0.08–0.10); 1.2 (1.1–1.3) | Reading both copies |
| Discard of 500 GiB, s | 0.13 (0.12–0.14) | 250 serial requests |

With default settings, the 20% background limit bounds rebuild, resync and reconciliation first.
