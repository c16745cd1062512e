# The event loop and the real disk

All figures come from a 32-core virtual machine that other jobs kept busy, mostly with 2–5 runnable threads per core.
They are medians (ranges) of alternating runs. One binary measured three times differed by up to 40%, so the choices
about polling are provisional until they are repeated on an idle machine.

## Where the time goes

CPU time per 4 KiB frame on the sending thread, from single runs of `sidewinder-transport-bench` in plaintext:

| Stage | µs | Paid once per |
| --- | --- | --- |
| Sleep and wake-up (depth 1, less the next row) | 35 | loop iteration |
| Loopback TCP send and receive (depth 1 on 64 connections) | 10 | connection and iteration |
| Copies and framing (depth 128) | 1.0 | frame |
| Encryption ([tls-data-path.md](tls-data-path.md)) | 0.3 | frame |

So the loop sends once per connection, at the end of an iteration, and tries to avoid sleeping.

## Readiness or completions for sockets

`experiments/socket_io`, µs per 4 KiB message sent and received, five runs:

| Design | 1 connection | 64 connections |
| --- | --- | --- |
| Single-shot polls in the ring, then `recv` and `send` (chosen) | 9.1 (8.5–9.5) | 8.7 (8.2–9.9) |
| Multishot receives and sends in the ring: one system call per iteration | 8.8 (8.2–9.1) | 7.5 (6.4–8.4) |
| epoll, then `recv` and `send` | 7.7 (7.6–8.7) | 7.7 (7.1–9.2) |

The chosen design is the slowest, by about 1 µs per batch. In return the kernel never holds a socket buffer: a pause takes
effect at once, a connection can be destroyed at any time, all connections of a thread share one buffer, and each gets
one bounded read per iteration. epoll has those properties too, but a server needs the ring for its disk anyway.

## Polling

A loop polls before it sleeps only while over 80% of its recent waits ended with an event within the poll duration.
fio through NBD with TLS, one host and two servers, three runs:

| Case | No polling | 50 µs | 250 µs (first choice) |
| --- | --- | --- | --- |
| tmpfs, read at depth 1, µs | 181 | 149 | 159 |
| tmpfs, write at depth 1, µs | 299 | 279 | 223 |
| The same, cores used by the daemons | 0.86 | 0.85 | 1.66 |
| tmpfs, write at depth 128, IOPS per core | 21,000 | 22,000 | 21,000 |
| ext4, write at depth 128, IOPS per core | 14,100 | | 13,800 |
| ext4, read at depth 128, IOPS per core | 25,400 | | 22,800 |
| ext4, 500 writes per second, cores used by the daemons | 0.14 | | 0.13 |
| Transport alone, depth 1, thousand round trips per second | 21 (13–22) | 30 (22–32) | 29 (12–33) |
| Transport alone, depth 128, sender's µs per frame | 1.5 (1.2–1.6) | 1.5 (1.4–1.5) | 1.8 (1.7–1.9) |

50 µs costs nothing measurable, but is shorter than any round trip to a real disk. 250 µs trades CPU time for latency
on a busy thread, and costs a lightly loaded one nothing. [data-path.md](data-path.md) repeats this on an idle
machine and revises the choice.

Tried and dropped:

- Sleeping 100 µs before each wait of a busy loop, to enlarge batches: 21,400 against 21,000 IOPS per core at depth 128,
  and 46–65% more latency at depth 1.
- A 4 MiB send buffer on guest sockets: 760 (703–975) against 894 (740–934) MiB/s for 1 MiB reads.

## Ring size

Recent kernels charge rings to `RLIMIT_MEMLOCK`, summed over all of a user's processes, so a ring has 64 submission and
256 completion entries, 12 KiB. The kernel buffers the completions that do not fit.

## Blocked disks

A blocked operation occupies a kernel worker, and workers are limited per thread. Each disk therefore raises its
thread's limit by the number of operations that it keeps in flight. That number was 1,024 at first, which would let 24
frozen disks take most of a machine's thread ids. It is now 256.

Linux 6.1 has no `O_DIRECT` on tmpfs, and io_uring passes each tmpfs operation to a worker, which costs two wake-ups. A
file on tmpfs is therefore read and written directly on the loop's thread.
