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
