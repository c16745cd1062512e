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
