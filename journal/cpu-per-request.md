# CPU time per request

## Problem

The data path was tuned for one volume at depth 128, where a request costs a host 10 µs. Real traffic is thin: 500 IOPS over a host's 15
volumes. A request then cost the host 170-330 µs, and a server in a burst spent more per request than a server at ordinary load.

## Method

`bench/cpu_cost.py` alternates builds with the floor, `bench/floor`. Cells are the median (range) of three runs of 1.3-3 s. Two machines
were used, so compare only within a table. [Past measurements](past-measurements.md#cpu-time-per-request) has the final figures.

## What each change gains

An idle machine, NBD, in µs. The second column also has the checksums and the flow control that came after 4ed11a3.

| | 4ed11a3 | Polling budget | And thread sharing |
| --- | --- | --- | --- |
| ext4, 500 IOPS: host CPU | 169 (156-169) | 182 (182-195) | 169 (156-195) |
| ext4, 5,000 IOPS: host CPU | 217 (210-224) | 179 (179-188) | 116 (104-177) |
| The same: server CPU | 222 (210-232) | 132 (128-143) | 133 (119-133) |
| The same: median latency | 770 (696-819) | 803 (770-893) | 836 (721-877) |
| ext4, 15 volumes at depth 1: host CPU | 303 (287-322) | 124 (120-128) | 125 (122-130) |
| The same: server CPU | 269 (261-280) | 96 (95-100) | 97 (95-101) |
| tmpfs, burst: host CPU | 181 (178-184) | 201 (200-202) | 124 (118-127) |
| The same: server CPU | 179 (167-182) | 74 (73-81) | 74 (71-75) |
| The same: median latency | 410 (393-475) | 496 (492-590) | 442 (442-492) |

The polling budget alone raises the burst's latency by 21%. Thread sharing brings that back to 8%.

## The polling budget

A thread used to poll whenever its waits were under 500 µs, which any 3,000 events a second achieve. That pays only for a guest that waits
for one request before it sends the next. A long poll now also needs 65% of the requests to follow their own connection's previous one within
1 ms. A single hot open-loop volume passes that test too, so only one thread of a process may poll long at a time.

Not built: that limit without the test of the intervals. A host's shared thread would then spin at 5,000 IOPS, which is 200 µs per request.

Not measured: several depth-1 guests on different, very fast disks of one server. They now take turns to poll.

## Thread sharing on hosts

A volume's objects hold references to their event loop, so loops move between threads, not volumes. A host's loop has only polls in its
ring, and they are level-triggered: it cancels them in one ring and submits them to another, between iterations. Its time advances only in
the new thread's next iteration, so no timer expires ahead of pending input.

At first there were two states: one thread for all loops, or a thread each. The price is that a blocked thread, for example in a page fault
on swapped guest memory, holds up all of a lightly loaded host's volumes instead of an eighth.

Wrong guess: to share only below a total load of 0.6 cores. Spread threads need about that much for 5,000 IOPS, and the 177 µs above is
probably a run that never shared. With a limit of 0.85, six later runs took 101-114 µs.

## What remains

`perf` at 5,000 IOPS on tmpfs, one run on a busy machine. A quarter of the host's samples are the load generator's.

| Share of samples | Host | Server |
| --- | --- | --- |
| `finish_task_switch` and `_raw_spin_unlock_irqrestore`: sleeping, and waking others | 40% | 24% |
| Other kernel code | 34% | 35% |
| Product code; no function has 1% | 11% | 24% |
| jemalloc | 2% | 6% |

Thin traffic mostly pays for cold caches. The server's own code and allocator take about 30 µs per request at 11,000 requests/s, and 4.5 µs
at depth 128. At depth 128 on tmpfs the server's one thread is the limit: 42% kernel (most of it tmpfs copies), 36% product code with no function
above 3%, 8% jemalloc. No single change can give the 2.2 times that was the target.

Not built, since the profile gives each at most 4%: multishot polls, receives and sends in the ring ([event-loop.md](event-loop.md)), encryption
without the copy into the record, and one allocation per buffer instead of two.

## Threads shared among a server's disks

An idle machine, NBD, one or two runs of 2 s. Cells are a server's CPU time per request and the guests' median latency, in µs.

| | 11,000 requests/s, tmpfs | The same on ext4 | Burst, tmpfs |
| --- | --- | --- | --- |
| A thread per disk | 101, 96; 565, 541 | 144, 142; 1,491, 1,491 | 74, 74; 463, 471 |
| Shared threads: 12 disks each, 2 in the burst | 81, 85; 582, 606 | not possible | 59, 58; 430, 426 |
| A thread per disk, all confined to 2 CPUs | 86; 533 | 116; 1,589 | 61; 565 |
| The same with 3 CPUs | 84; 504 | 124; 1,425 | 69; 459 |
| Huge pages for the heap | 100; 573 | | 73; 438 |

Sharing saves 16–21%, or 0.2 cores of a server at peak. We had expected the host's 35%. It would reach neither target, and it costs a promise: a file
system or a driver can block a submission, and io_uring completes an operation only on the thread that submitted it. One frozen disk would hold up
the operations that its neighbours have in flight, even if a watchdog moved their loops away. Linux AIO has no such tie, but would need a second I/O path
for what it cannot do without blocking.

[server-threads.md](server-threads.md#shared-threads) has the later design that removes this obstacle.

Confinement keeps the disks independent and gains nearly as much. We left it to the operator's `CPUAffinity=`, since a server that picks its own
CPUs cannot know which ones others use, and a burst would start on too few.

## Timer slack

10–13% of a server's iterations at 11,000 requests/s, and 10–18% of a host's at 500 IOPS, ran only timers. A timer of 40 ms or more may now wait
4 ms for an I/O event.

## Checksums and flow control

ext4, vhost-user, one volume. Each column adds to the previous one, with the other commits between them.

| | 4ed11a3 | Disk format 2 (1e51057) | Flow control (84cea24) | Both changes above |
| --- | --- | --- | --- | --- |
| Read at depth 1, µs | 139 (119-168) | 152 (130-154) | 147 (143-164) | 145 (141-150) |
| Write at depth 128, k IOPS | 29.8 (26.7-30.6) | 27.4 (26.1-30.4) | 27.6 (27.6-28.6) | 28.6 (25.9-30.6) |
| The same: server CPU, µs | 20 (20-22) | 24 (21-25) | 24 (23-24) | 24 (20-25) |
| 1 MiB overwrites at depth 8, MiB/s | 408 (401-632) | 267 (254-327) | 239 (217-256) | 234 (230-264) |

Flow control costs nothing measurable at depth 128, and perhaps a tenth of the large writes. Its fixed send buffer was measured only on loopback.

With 48 disk files on one device at 11,000 requests/s per server, the median latency varies too much to attribute. In one more series,
84cea24 had 8.0 and 3.1 ms, and the current code 2.7 ms.

## The host at 500 IOPS

At 32a7406 the host took 1.5 to 1.7 times the floor. In 8 s of `perf`, it had 6,200 samples in the kernel against the floor's 5,900, and 2,750 in user
space against 820. So the gap was not the 8 system calls against 2. Sleeping and waking other processes alone take 45% of the floor.

The machine drifted by 30% within a minute, which hides a gain of 3%. For this table all variants therefore ran at the same time on four cores, with disks on
tmpfs, and each cell is the median ratio of 12 to 30 one-second samples. Two copies of one program differed by up to 3%.

| Change, by itself | Host CPU time | Kept |
| --- | --- | --- |
| No wake-up for a request that was answered in time | 0.91 | yes |
| Only loops with work are visited; timers in a heap | 0.99 | yes |
| Outstanding requests and unsent bytes in arrays; callbacks without allocations; ranges indexed on demand | 0.98; 0.88 for reads at depth 128 | yes |
| The server's `ThreadPackingPolicy` instead of one thread or eight | 0.99; 0.91 for 15 volumes at depth 1 | yes |
| Profile-guided and link-time optimization | 0.89 before the rows above, 0.93 after them; servers 0.88 | as `./sw optimize` |
| Link-time optimization alone | 0.97 before, 0.99 after | no |
| [Multishot polls](../experiments/multishot_polls/README.md) | 0.975; 1.00 at 5,000 IOPS; 1.05 at depth 8 | no |
| Huge pages for the heap | 0.96, with 109 MB resident instead of 40 | no |
| Huge pages for the code; liburing and jemalloc linked statically | 1.00 to 1.02 | no |
| Rarer trimming of jemalloc's thread caches | 0.99 | no |

Each read used to leave a wake-up for its hedge 2 ms later, and each write one 50 ms later. Most found nothing to do, but ran every component's
`Advance`. `RunningClock` now defers them by up to a second once all replicas are in sync and have answered. The host wakes 2.2 times per request
instead of 2.4; the floor wakes 2.1 times.

Wrong guess: that fewer system calls would help. We gave the floor the product's way of doing I/O, one step at a time:

| The floor's socket I/O | CPU time |
| --- | --- |
| Receives and sends in the ring, one system call per wake-up | 1 |
| `send` | 0.99 |
| A poll, then `recv` into a shared buffer | 0.99 |
| Both, as in the product | 0.96 |
| Both, with a multishot poll | 0.93 |

So the floor could be about 5% lower, and the product has nothing to gain there. Wrong guess too: TLB misses, which huge pages would have removed. What
remains is spread over more than a hundred functions, none above 0.8%. We take it for cold caches and branch predictors, since a better code layout is what
helps; this machine has no hardware counters to confirm that. Heartbeats and other background threads take 2%.

## Batches at depth 128

With one volume's reads at depth 128, the four cores were 34–56% idle. Each process took everything that had arrived, about 64 requests, and passed it
on at once, so the queue moved from process to process as two batches. Median ratios of IOPS on tmpfs, 3 to 10 alternating runs:

| Change, by itself | Reads, NBD | Reads, vhost-user | Writes, NBD | Kept |
| --- | --- | --- | --- | --- |
| 64 KiB per client and iteration, instead of 272 KiB or 1 MiB | 1.4 | 2.1 | 1.1 | yes |
| 32 KiB instead of 64 | 0.92 | 0.90 | 1.08 | no |
| 128 KiB instead of 64 | 0.90 | 0.92 | 1.05 | no |
| A thread that is two-thirds busy may poll long at any depth | 1.16 | | 0.98 | yes |
| Every thread may poll for 200 µs instead of 50 | 1.19 | 1.08 | 0.97, with 19% more host CPU time | no |

Both kept changes cost CPU time where they gain nothing. Against 128 KiB, a write on tmpfs takes the host 30% more, and reads on ext4 took about 7% more
and were perhaps 10–15% slower, within the disk's noise. The polling adds 4–8%. Writes gain little, since each server's one thread is 89% busy.
