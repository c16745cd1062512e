# The 2 s at the customer's density

**Question.** Do the 2 s hold with 400 replicas per server and 500 IOPS per host, when every server has its own kernel, disk and link, and is no healthy replica ejected?
One machine cannot answer it. There, all servers share one disk, which saturates at a fraction of this load, and one scheduler, so no server is slow while its peer is fast.
Loopback has no queue either, so the send window never shrinks. [Earlier runs](real-fleet.md) on 113 machines had 966 false ejections and waits of 63 s, with the old overload control.

**Smallest cluster.** 13 servers, 11 machines with 16 hosts each, and one control machine: 2,640 volumes, 406 replicas per server, 88,000 IOPS. A frozen server then affects 15% of the volumes.
Larger clusters have the same load per machine, and add only more connections per server and a worse slowest machine. They follow only if this size passes or leaves the question open.

**Method.** `bench/multi_machine.py` with the steps `5000x20 8000x20 8000x15:SERVER 8000x30` per host machine, on empty disks, and a read-back. A server's 24 disks are sparse files on one ext4 virtio disk.
Traffic passes through a user-space tunnel on one thread, which takes 0.6 cores of each machine. The hypervisor's withheld CPU time and its disks' speed change from minute to minute.

## First runs: 25 machines with 4 cores, at fa069f6b

No run had a wrong read or an error. The versions alternated on the same machines.

| Run | Withheld cores: worst server; worst host machine | Ejections without a fault | Longest wait, s | The same of quiet volumes |
| --- | --- | --- | --- | --- |
| New, with a starved server | 2.8; 1.1 | 1,049 | 16.8 | 15.6 |
| bb4060c, with that server | 2.5; 1.2 | 1,204 | 24.5 | 15.8 |
| New, that server replaced | 0.9; 0.6 | 19 | 4.9 | 1.8 |
| bb4060c | 0.9; 0.5 | 0 | 2.2 | 0.9 |
| New | 1.3; 0.7 | 20 | 5.1 | 2.4 |
| New, sampled every second | 1.5; 1.4 | 355 | 35.0 | 8.9 |

So the new design missed the target, and was no better than the old one. The samples showed five things.

- **Episodes of a slow device.** For 3-10 s at a time, a server's virtio disk took 6-30 ms per write instead of 0.4. Durable journal writes then took 150-1,300 ms, since each also waits for the file system's commit.
  The store still issued 1,500-3,000 batches a second, of three writes each. Most waits and ejections fell into such episodes. That is the case for [group commit](group-commit.md).
- **Probes spread the trouble.** One slow server made its peers run 2,000-9,400 probe writes a second. Two peers entered an episode directly afterwards.
- **Ejections alternate.** They relieved the starved server, so its replicas rejoined at once. 194 of its 391 volumes were ejected again within 85 s.
- **The waits of 15 s** are those of volumes whose starved replica had been ejected before the other one froze.
- **Real stalls.** In the first run, the disks of two servers completed nothing for over 1 s at the same moment. Those 357 ejections were right.

**Wrong guess.** In an episode, a server's loops leave their two shared threads and stay on 24 of their own, because a loop moves only with nothing in flight. That looked like the cause.
But the device slowed first, and the CPU time of the daemon with its kernel workers was about the same in both states.

## With group commit, on 4 cores

Three alternating pairs on other machines, at b95052a0. The hypervisor withheld up to 2.6 cores from single machines in every run. The probe storms were gone.

| Run | Ejections without a fault | Longest wait, s | The same of quiet volumes |
| --- | --- | --- | --- |
| New | 38; 69; 70 | 16.6; 15.4; 17.1 | 3.5; 15.3; 4.5 |
| bb4060c | 1; 4; about 80 | 10.1; 11.9; lost | 1.9; 1.8; lost |

The script stopped the servers during the last read-back, so that run has no latencies. With that much withheld time, 4 cores cannot separate the code from the machines. All later runs have 6.

## Syncs behind write-back

On 6 cores the regression was plain: 434 and 583 ejections without a fault, against 7 for bb4060c, and most on servers with two idle cores.

Each server's virtual disk slows to about 190 MB/s and 11,000 writes a second for 3-7 s, every 35 s, probably when the hypervisor writes back its cache. Both versions meet that.
But the new code kept 150-250 operations at the device then, nearly all write-back, and 2.0.1 kept 25-115. Write-back may queue where guests do, so the more journal writes waited, the more it sent.
A plain write then took 20-50 ms, and a durable one 400-1,100 ms, in no order. Hosts took those for hung writes.

| Change | Journal writes in a slowdown, worst second's mean | Ejections without a fault |
| --- | --- | --- |
| None | 1,133; 989 ms | 434; 583 |
| [At most three syncs per file at once](../experiments/flush_coalescer/README.md) | 1,344; 1,209 ms | 337; 77 |
| None, after the changes for [a saturated shared device](shared-device.md) | 983 ms | 120 |
| **That, and one write-back per disk while durable writes take over 25 ms and four times as long** | 348; 596; 741 ms | 0; 3; 20 |

**Wrong guess.** The thousand concurrent syncs were expected to block each other. With 72 they were as slow, and a fast disk lost 7-35% at depth 128 in two of four pairs, and under 5% in the others.
So each sync is slow by itself. The likely reason, not traced: this ext4 has no journal, write-back dirties the inodes continuously, and the files' syncs write their shared inode block one after another, each through the whole queue.

The rule costs little: the device is the limit either way, and 24 disks with one write each still keep it busy. A full store lifts it.
The 3 ejections were of a server that had lost 3.3 of its 6 cores. The 20 were spread over ten servers, while one host machine lost 3.7.

The first version took the average of the write-backs' latency alone. When a whole device stepped to 300 ms, that average lagged, and misaligned writes on a small disk waited 2.2-2.5 s instead of 1.5-1.8.
A running write-back's age now counts too, and one that is slower than the durable writes sets the average at once. One run in ten still waited 2.03 s, so the rule also applies only to disks in a file system, where its cause is.
A latency step on a small disk file may still have that wait. The runs on 25 machines preceded that change.

**It is not enough.** The median host machine's p99 stayed at 370-600 ms, against 89 and 159 for bb4060c, whose second run had no wait over 0.7 s. Both latencies rise together in a slowdown, so the rule often
finds a ratio under four, and about 125 write-backs stay at the device. Release 2.0.1 meets the same slowdowns with a device latency of 2-4 ms, because its write-back keeps only 2 ms there while no guest waits in the scheduler.
[A window for write-back](write-back-window.md) has since replaced the rule. The files' allocated sizes are no cause: 83 MiB per disk against 93.

Three more runs on other machines, whose disks slowed down less often, compared a threshold of 8 ms without any ratio. It is not in the product, since it would also hold for a device that is slow as a whole.

| Bound | Journal writes, worst second's mean, ms | Ejections without a fault | Longest wait; of quiet volumes, s | Most withheld cores: a server; a host machine |
| --- | --- | --- | --- | --- |
| 8 ms | 135 | 123, all in the first load | 7.9; 4.9 | 4.2; 3.6 |
| 25 ms and four times | 369 | 3 | 3.3; 2.2 | 2.8; 3.7 |
| 8 ms | 68 | 0 | 3.1; 0.8 | 2.7; 3.9 |

The 113 machines were not used. The 25 have not passed, and they show the cause at a fifth of the cost.

## The send window

The suspect was its 64 KiB minimum. On a host machine whose tunnel had round trips of 45-59 ms, `ss` showed the busiest connections at their minimum, which is 180 KB with that MTU. That allows about 3.6 MB/s.
The busiest volume writes 5 MB/s. It waited 4.9 s in that run and 15.9 s in another, while the second busiest stayed under 1 s. So the window does decide which volume waits on such a machine.

But even its maximum of 416 KiB carries that volume only up to 85 ms, and machines that lose half of their CPU time have round trips of 150 ms. [A variant](../experiments/send_window/README.md) that ignores the varying part of the delay gained too little:

| Longest wait of the busiest volume, s, three runs each | Product | Variant |
| --- | --- | --- |
| A relay that pauses for up to 60 ms | 0.9-1.3 | 1.1-2.3 |
| Up to 140 ms | 4.4-5.3 | 4.3-4.6 |
| A standing queue at 12 MB/s | 13.8-14.3 | 13.9-14.4 |

On the cluster, two busy loops per host machine did not slow its tunnel: the product, the variant and no window at all stayed under 1.7 s. The window is unchanged.
The customer's round trips are under 1 ms, where even the minimum allows 64 MB/s.

## With the window for write-back

Twelve runs on one set of 25 machines with 6 cores, in this order. The hypervisor withheld 2.7-3.9 cores from the worst server and from the worst host machine of every run.
No report had a wrong read or an error. In runs 5 and 6, one host machine had not finished its read-back when the script stopped it, so its latencies and its check are missing.

| Run | Program | Median host machine's p99 before the freeze, ms | Longest wait; of quiet volumes, s | Ejections without a fault | Volumes not healed 33 s after the thaw |
| --- | --- | --- | --- | --- | --- |
| 1 | [The window](write-back-window.md) alone | 233 | 1.1; 0.7 | 0 | 0 |
| 2 | bb4060c | 141 | 1.6; 0.7 | 0 | 0 |
| 3 | The window, lifted while a guest waits | 138 | 4.0; 1.2 | 0 | 1 |
| 4 | The window alone | 208 | 5.9; 1.3 | 0 | 0 |
| 5 | bb4060c | 547 | 13.6; 1.8 | 21 | 3 |
| 6 | The window alone | 204 | 34.2; 5.6 | 26 | 1 |
| 7 | 4fcaf0b2 | 512 | 17.1; 1.8 | 6 | 0 |
| 8 | bb4060c | 1,879 | 57.5; 2.0 | 10 | 1 |
| 9 | 4fcaf0b2 | 159 | 44.9; 2.2 | 2 | 1 |
| 10 | Without a send window | 898 | 15.4; 15.2 | 106 | 3 |
| 11 | 4fcaf0b2, comparing capacities while any disk has a backlog | 122 | 28.0; 1.3 | 0 | 1 |
| 12 | Without a send window | 231 | 5.0; 5.0 | 206 | 0 |

The p99 no longer separates the versions: 122-512 ms against 141-1,879. The servers' mean write latency in their worst second was at most 16 ms, against 9 for bb4060c.
In run 3 it reached 19 ms, and two host machines that had kept their CPU time waited over 3 s, so that variant was dropped.

Every wait over 3 s in runs 4, 6, 7, 9 and 11 was on a host machine that lost at least 2.3 cores in that step. Machines that lost under 2 waited up to 2.9 s.
On the starved machines the waits fall with a volume's rate, and often only the two busiest of 240 exceed 2 s. Those machines still had 0.6-1.6 idle cores, so their waits count as misses.

**The send window causes those waits.** Without it, host machines that lost 3.4-3.6 cores waited at most 4 s outside the freeze, and under 1.3 s in run 12. But both runs had many more ejections:
82 of run 10 on one server, mostly for its capacity, which left volumes without a working replica in the freeze, and 201 of run 12 on one server for no disk progress.
Two runs cannot tell whether the missing window caused these. It stays, since it protects quiet volumes on a congested link. A better one must tell a queue that its own bytes form from a delay that they do not change.

The 113 machines were not used, for the same reason as before.

## The released code

**Question.** After those runs, write-back on disk files regained its turns wherever syncs are no slower than it, and checkpoints changed. Is the queue in a slowdown still short?
One machine has no such slowdowns, so the same 25 are needed.

It was not. Twelve runs on another set of machines, which lost at most 3.0 cores. None had a wrong read or an error, and every volume healed.

| Run | Program | Most operations at a device, worst second | Median host machine's p99 before the freeze, ms | Longest wait; of quiet volumes, s | Ejections without a fault |
| --- | --- | --- | --- | --- | --- |
| 1 | 7a54eb70 | 126 | 262 | 5.2; 3.0 | 125 |
| 2 | bb4060c | 71 | 85 | 0.7; 0.5 | 0 |
| 3 | 7a54eb70 | 150 | 638 | 15.6; 1.9 | 202 |
| 4 | Without those turns | 165 | 415 | 1.7; 1.7 | 0 |
| 5 | The same | 125 | 133 | 1.3; 1.2 | 0 |
| 6 | bb4060c | 122 | 128 | 0.9; 0.6 | 0 |
| 7 | Without those turns | 157 | 503 | 1.9; 1.9 | 57 |
| 8 | **That, and a base latency that rises slowly** | 94 | 105 | 0.7; 0.7 | 0 |
| 9 | That, with 0.5 ms of queue and no large batches | 91 | 166 | 0.9; 0.9 | 0 |
| 10 | **As run 8** | 88 | 149 | 1.7; 1.6 | 3 |
| 11 | **As run 8** | 105 | 62 | 0.8; 0.8 | 0 |
| 12 | **As run 8** | 113 | 220 | 1.5; 1.5 | 0 |

Nearly all ejections were for hung writes, during a slowdown of the disk. **Wrong guess:** that the turns alone had caused them. Run 7 refuted that.

The window's drain leaves the journal writes and one write-back of each disk at the device. It took their queue for base latency, and scaled its size up to keep its rate.
The base latency now follows a rise below 50 ms over about 17 s, which is longer than a slowdown. In a unit test with 100 durable writes at the device, the mean queue fell from 223 operations to at most 124.
Run 9 gained nothing further, so those two values stay.

The turns stay removed, since two runs with them were the worst. That costs disk files at an IOPS limit: a quiet volume beside two closed loops waits 0.3 s on disks of 100 GiB, but 0.9-1.7 s on disks of 2 GiB, against 0.4 s with the turns.
The slow rise was not measured together with the turns. Release 2.0.1 still had the shorter waits on these machines.
