# Metering background traffic

The latency back-off, the admission interval and the admission window were [removed later](resync-pacing.md).

## Problem

Background bytes must stay within 20% of the bandwidth in every one-second window, counted per request and at the disk
layer, yet resync should use nearly all of that. A token bucket meters starts. A disk that thaws, or has a long tail,
completes operations in bunches.

## Options

Virtual time, real store, 64 KiB writes (`tests/unit/replica/background_limiter_test.cc`). Figures are fractions of
the limit: busiest second, and mean.

| Design | One of two disks thaws | Six disks, p99 300 ms |
| --- | --- | --- |
| Pacing at 95% | **1.055**, 0.98 | **1.023**, 0.94 |
| Pacing, and each operation counts from its reservation until 1 s after completion | 0.992, 0.96 | 0.977, 0.90 |

The second is a bound and not an average: of the operations active in any window, the last to be reserved saw all the
others still counted. A disk holds at most a tenth of a second's budget, so with one disk frozen the other still got 0.87.

## Minimum cost

Mean rate as a fraction of the disk's limit:

| Minimum cost | Only 4 KiB | 4, 8, 16 and 32 KiB equally |
| --- | --- | --- |
| **8 KiB** | 0.48 | 0.89 |
| 16 KiB | 0.24 | 0.72 |
| 32 KiB | 0.12 | 0.46 |

Resync must reach 0.67 to finish within 1.5 times the ideal, and the reference traffic has more 4 KiB writes than the
equal mix, so 8 KiB is the largest safe value. It applies only to the disk's budget: IOPS belong to a disk, while the
server's limit stands for its network and controller.

## Guests first

While guest requests wait for the device, one background request starts per 100 ms. When a disk's mean guest latency
exceeds twice its usual value plus 1 ms, its background rate falls by 30% per 100 ms, to an eighth at the least.

## What was missed at first

- The simulator found 21.6% in a window that spanned a server restart: each process kept to its own budget. A disk now
  starts no background operation in the first second after its mount.
- The disk layer sees more bytes than the requests carry (18.8% against 16.7% of the bandwidth in one run), because a
  write that cannot go in place gets a journal header. Charging that excess when it reached the device was not enough:
  a run at 10 MiB/s came to 19.5%, and a test that thaws 24 disks together reached 1.9 times the limit. Each operation now
  reserves 8 KiB more than it carries, and what the device did not use is refunded at completion. The tables above are
  from before this change.
- Pacing at 95% gave a busiest second of 19.0%, and the benchmark's upper bound, which adds two sampling intervals and their
  lateness, reached 20.1% and 20.6% with stolen cores. Pacing is now at 93%, which makes a resync at the limit 2% longer. Since
  the [admission window](resync-latency.md#spreading-the-storm) the default storm no longer reaches the limit, so that run does not test it.

## Retries of failed writes

Seed 67044809 measured 20.2% in the second after a disk's errors ended. The store had retried about 90 failed writes, and the limiter charged such bytes only with that disk's next
request. It now charges them at once if no request is outstanding. The retries themselves are not delayed, so a burst of them can still exceed a window that is already full.

Two ways to close that were considered and not built. Keeping a failed write's reservation until it succeeds covers one attempt, and a disk can need any number.
Passing retries through the limiter is exact, but guest reads and writes of the same blocks and the journal's checkpoint wait for them, so a recovered disk would stall its guests
for background budget. [The guarantees](../docs/guarantees.md#background-traffic-after-write-errors) state the excess instead.

`BackgroundLimiterTest.RetriesAfterWriteErrors` showed another excess: the attempts of one large write on a slow, failing disk, at 4 MiB/s. A retry of a background write now sends its first block,
and the whole only if that succeeds. It delays nothing on a failing disk, and adds one round trip on a recovered one. A longer interval was not built, since guests' writes would wait for it. Three tests that counted only successful writes stayed within the limit, on one disk and on eight.
