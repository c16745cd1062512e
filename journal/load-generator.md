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

Speed: 510,000 writes/s on 8 threads (6.8 cores) against `qemu-nbd` with a null driver, at depth 16. At 5,000 to
16,000 IOPS a request costs 40 to 100 µs, since nothing is batched.

## What went wrong

- **Deadlock.** Calling `nbd_aio_notify_read` until nothing completed hung every connection after about 175 writes.
  A notification without data leaves libnbd waiting for a reply with a write half sent. It now asks `FIONREAD` first.
- **Reads never reached a disk.** Under a constant 300 ms delay the median read took 1.6 ms, because most of a new
  volume is holes. The scale benchmarks now prefill the working set.
- **The generator was blamed on the store.** With over 3,000 requests in flight on one connection, 54% of its
  samples were at two addresses inside libnbd, and the thread was running or runnable 92% of the time. Sixteen
  connections for the hottest volume took it from 0.7 to 0.4 cores.
- **The burst reported the offered rate** (10,700 IOPS) while about 3,400 completed. It now reports completions.
