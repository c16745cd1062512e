# Load generator

All figures are from one 32-core machine shared with other jobs (load average 10 to 200).

## Checking reads

Reads must be linearizable per sector while writes overlap and are resent, at over 100,000 IOPS.

| Option | Verdict |
| --- | --- |
| Never overlap requests, compare with the last write | Not built: it cannot see ordering bugs, the ones a mirror has. |
| Accept any write in flight or last acknowledged | Not built: it accepts "new, then old", the symptom of diverged replicas. |
| Search for a linearization | Exponential. Kept as the oracle of the unit test. |
| Unique values and a pairwise precedence test, online | Chosen. |

The chosen checker agrees with the search on 2,500 random histories, with over 10,000 rejected replies. On another
2,500 with zeroing writes it raises no false alarm, but it is not complete there, because all zeroes look alike.

A resent write gets a new number. With QEMU's identical bytes, a write that takes effect twice would look like a
violation.

Speed with libnbd: 510,000 writes/s on 8 threads (6.8 cores) against `qemu-nbd` with a null driver, at depth 16. At 5,000 to
16,000 IOPS a request cost 40 to 100 µs, since nothing was batched.

## Cost in the full burst

The burst shares 32 cores with the generator, which took 3.4 of them, and 4.3–5.1 once a backlog had formed. That fed the collapse. In a
profile of a collapsing run, socket calls took 1.8 cores, libnbd 0.6, the checker 0.85 and the allocator 0.4.

Each figure below covers 2–3 s at 130,000 IOPS with tails on both sides. The versions took turns on three clusters of 400 hosts, with no other benchmark running.

| Version, each added to the one before | Generator cores | µs per request | Most late, ms | Memory, MB |
| --- | --- | --- | --- | --- |
| Tree of extents, libnbd | 3.40, 3.42, 3.53 | 26 | 179, 25, 41 | 300–620 |
| Checker in arrays of blocks | 3.29, 3.24, 3.31 | 25 | 38, 21, 22 | 320 |
| Own NBD transmission phase | 2.35, 2.14, 2.26, 2.20 | 17 | 11, 9, 12, 5 | 120 |
| vhost-user instead of NBD | 1.61 | 12 | 18 | 90, and 960 of guest memory |

The busiest volume alone, at 10,700 IOPS and a constant 300 ms, cost 27, 25 and 14 µs per request in the first three versions (one run each).

**Checker.** Each 4 KiB block has a vector of versions with sector masks, so an unaligned request no longer copies a block's history. A write finds its version by binary
search and prunes only a full vector. The checker alone, on the reference mix with log-normal latencies:

| Volumes | Requests in flight | Tree, µs per request | Arrays |
| --- | --- | --- | --- |
| 400 | 7,800 | 4.7 | 2.6 |
| 1 | 16 | 1.3 | 0.6 |
| 1 | 640 | 5.0 | 1.0 |
| 1 | 5,000 | 31 | 3.2 |

We expected more in a healthy burst, where it saves 0.2 cores. Its gain is under a backlog. The cost is still not constant, because a read scans its block's
versions. An index of them by end time would remove the scan. We did not build it, since 3.2 µs on the busiest volume are 0.03 cores.

Both checkers gave the same verdict and the same allowed values for 1.7 million reads of random histories, 50,000 of them wrong, and each loaded the other's state files.
They differed in `overlaps_blocked_write` for 246 reads. That flag only selects a latency class, and it cannot see a version that is already pruned.

**NBD.** libnbd sent a write's header and payload separately, read each reply in pieces, and searched a list for its request. It now only negotiates. One `sendmsg` carries
all due requests of a connection, and one `recv` takes all replies. A payload is generated when the socket has room, in one buffer per thread. The hosts' CPU time
did not change (9.6–9.8 cores before, 9.1–10.0 after). The price is that the burst no longer checks the host's replies with an independent library. The generator's tests
against `qemu-nbd` check our parser, and other tests still use libnbd and QEMU against the host. Half of the remaining cost is in the kernel.

## vhost-user

The generator reuses the driver of `bench/vhost_driver`, whose handshake became non-blocking so that a paused host cannot stall the other volumes of a thread.

| Choice | Reason |
| --- | --- |
| Eight queues of 1,024, started at once | The same 8,192 requests as NBD. The device handles one message per loop iteration, so starting a queue on demand would delay its requests. |
| Buffers in powers of two, reused last in, first out | With a buffer per slot, every slot would in time touch 1 MiB. |
| A read's buffer is overwritten first | It may hold the right data from an earlier request. |

The first run found that the device's bound of 1,024 requests and 32 MiB limited one volume to 3,400 IOPS at a constant 300 ms, and to 8,500 with the burst's tails.
The busiest volume needs 10,700. All full-size figures for vhost-user here had NBD's bounds, 8,192 requests and 96 MiB. In turns on one cluster:

| Interface | Generator cores | Hosts | Servers | p50, ms |
| --- | --- | --- | --- | --- |
| NBD | 2.1 | 9.1 | 8.1 | 55 |
| vhost-user | 1.6 | 8.8 | 7.4 | 52 |
| NBD | 2.3 | 10.0 | 7.5 | 51 |

`bench/burst.py --interface vhost-user` with 650,000 writes in each of `both-sides`, `constant` and `pauses` took 19.9, 18.4 and 19.6 cores, 1.7 of them in the generator
and 9.5, 8.8 and 9.7 in the hosts. It ejected nothing, and the longest wait was 1.25 s. So the hosts gain little; the interface mainly saves the client's socket calls.

## What went wrong

- **Deadlock.** Calling `nbd_aio_notify_read` until nothing completed hung every connection after about 175 writes.
  A notification without data leaves libnbd waiting for a reply with a write half sent. Asking `FIONREAD` first fixed it.
- **Reads never reached a disk.** Under a constant 300 ms delay the median read took 1.6 ms, because most of a new
  volume is holes. The scale benchmarks now prefill the working set.
- **The generator was blamed on the store.** With over 3,000 requests in flight on one connection, 54% of its
  samples were at two addresses inside libnbd, and the thread was running or runnable 92% of the time. Sixteen
  connections for the hottest volume took it from 0.7 to 0.4 cores.
- **The burst reported the offered rate** (10,700 IOPS) while about 3,400 completed. It now reports completions.

## Torn sectors from the reference server

A test against qemu-nbd once reported a corrupt sector. The page cache copies a read and a write of one sector concurrently. Without any restart, 9 of 1.0 million
requests read a torn sector. With qemu-nbd confined to one CPU, as the tests now run it, none of 1.4 million did.
