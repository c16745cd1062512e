# Telling overload from a stall

## Problem

The detector called a replica healthy only if it answered within 1 s. Under overload the backlog collects at the slightly slower
replica, which was then ejected. With limited links and CPUs added to the simulator, the old design missed a target in 148 of 324 cases
of `sidewinder-simulate-overload`. At depth 1,024 and 85% capacity it ejected all four busy volumes under each kind of server limit, a quiet
volume waited up to 11 s, and up to 99% of reads were hedged.

## Designs

Only the old design and the last row were built. The others were rejected by argument, not by measurement.

| Design | Against |
| --- | --- |
| Compare the volume's own rates on the two replicas | With 16 volumes on a disk, a peer of twice the capacity gives one volume 17 times the rate. |
| Saturate the peer with filler writes | Exact, but adds load while CPUs are short. |
| An adaptive window on the link | Cannot go below one 256 KiB frame, and takes CPU delay for a queue. A fixed socket buffer gives nearly the same bound. |
| **A window at the device, fair queueing above it, and load reports** | See the limits in docs/overload.md. |

The factor of four is the smallest safe one. A saturated device spends at least half of its time on operations or on bytes, so a peer
with twice its capacity cannot deliver over four times both.

## Steps, with what went wrong

| Change | Effect in the simulator |
| --- | --- |
| First version | 82 of 324 cases missed, 3 with a false ejection. |
| An operation counts as queued only until the previous batch of completions; the peer shows only its writes | Those 3 ended. A starved CPU had looked like a saturated device, and a duplex link carries reads beside writes. |
| No capacity probes on a saturated device | The probes themselves had raised the quiet p99 to 300–600 ms. The first guess, checkpoint writes, was wrong. |
| A lone request bypasses a window that is still growing | Waits over 2 s fell from 5 to 0 in 15,000 seeds. Progress probes had filled the window of a 300 ms disk. |
| A hedge considers the target's queue length | At depth 1,024, hedges fell from 22% to 3%, and goodput rose from 0.83 to 0.94. Most were sent in the first 50 ms. Splitting reads by queue length alone had changed nothing. |
| Disks share what they know about a standing queue, and drain together | Two disks behind one limit had each taken the other's queue for base latency. The quiet p99 had grown to 15 s in 90 s; it was 0.3–0.5 s in 60 s afterwards. |

The checker first bounded a busy volume's wait by the capacity of both replicas together. That was stricter than the definition, which
uses the slower replica, and was corrected after the first row.

On ten machines, capped links still caused 7 ejections: TCP starved single connections for 1.5 s. An allowance for volumes that already
queue for over 1 s left 3, in one run each. It has a price. With 15% segment loss on both paths, a volume at 1,000 IOPS waited up to 21 s in the
simulator, and one at 30 IOPS 3.1 s.

The independent audit saw quiet volumes ejected on 512 MiB disks, probably because their 64 MiB journals had filled. A write that waits
for moving write-back now counts as queued.

## Links and CPUs: probe writes and a send window

The passive comparison had two faults. It needed guests to offer four times the slow replica's rate, so five simulated cases with a tenth of
the link or CPU were never ejected. To catch short bursts it also used the peak of the last 2 s, and a peer that completed its backlog after a
thaw then ejected a replica with half its capacity, in 3 of 120 cases on a local cluster. So two designs that had been rejected by argument
were built after all.

| Change | Effect by itself |
| --- | --- |
| Probe writes to the peer, and no peak rates | All link and CPU cases of the simulator met their targets. On a local cluster the ejections after a thaw ended, but a server with half the CPU time was ejected in 2 of 12 cases: its write-back took CPU time, and probes cause none. |
| Write-back counts in the suspect's rate | No false ejection in 12 such cases. |
| A send window with a target of 50 ms | No effect on ten machines, whose capped links drop packets at 50 ms. Quiet p99 109–310 ms. The target had been chosen to stay above delayed acknowledgements; a minimum of three segments does that instead. |
| A target of 20 ms | Quiet p99 67–306 ms, no ejection in two runs. These runs had an MTU of 9,000. The 3 ejections and 0.4–1.0 s before were at 60,000, where a connection's congestion window is one or two segments, so they are not comparable. |
| Back to 50 ms | On 25 machines whose network had 15–25 ms of delay under load, the 20 ms had throttled the busiest volumes, which waited 2.3–4.7 s beside idle cores. |
| The window against a fixed 416 KiB, simulated with 30 busy volumes on a link that never drops | Quiet p99 61–72 ms against 421 ms, and 8–12% of reads hedged against 38–46%. |
| Write-back keeps 2 ms at the device while no guest waits | A quiet volume's mean latency 2 s after the backlog fell from 50–97 ms to 14–27 ms under an IOPS limit. |

Rate-paced probes were rejected on paper: several volumes would each send the whole deficit, and queue seconds of work at an equally slow peer.

The simulator's lossy link delivers in bursts at about the offered rate, so the lack of capacity comes and goes. With probes at a minimum rate, 7 of 20
runs at 300 and 1,000 IOPS still wait 2.3–5.4 s; 9 had waited 3.5–9.9 s. Retransmission counts would not help: a shallow switch buffer gives an
overloaded link the same loss. On ten machines, 15% loss on one server's replies gave at most 1.7 s at depths 1 to 256.

## Failing seeds of the detector

300,000 seeds had 12 late writes or false ejections, of these kinds.

| Cause | Change |
| --- | --- |
| At 5–15 operations per second, one report without a saturated device restarted the 500 ms of confirmation. | A confirmed result survives gaps of 400 ms. |
| A disk with random latencies of seconds completed three operations in order, which excused a write but did not count as saturation. | Only a saturated resource excuses. |
| Within 2 s of an earlier saturation, a step to a constant 300 ms was taken for a queue, and the window stayed at 30 operations per second. | A lone fast operation ends the congestion. |

Two disks behind one limit took each other's remaining queue for base latency during a drain (quiet p99 496 ms at 200 IOPS). A drain now raises the
base latency only if it did not lower the latency (255 ms). With four such disks the minimum windows add up to 0.3–1.0 s.

## Servers that are short of CPU time

The reference burst on 8 cores, half of what it needs, still ejected 610–664 replicas (491–517 at 4ed11a3). The 48 disk threads competed with 400 host
threads, and one iteration of a disk thread took 0.5–4 s. Every kind of evidence then came too late: reports were up to 2.5 s old, and some hosts had
none. The service time in them included the thread's own delay. The simulator had missed this, because its limited CPUs serve events in short turns.

| Change | Ejections in the first variant |
| --- | --- |
| None | 275, 350 |
| Each reply carries its thread's lag, which postpones deadlines | 4, 15 |
| The lag is the whole server's; a lagging peer is not faster; a write behind a backlog gets 1.3 s after the queue | 0 in six variants |

Hedged reads fell from 38–49% to 6–16% with the last step. Scaling the deadlines by the round trip of polls would need no new field, but a lossy
link would then excuse itself. A lag is at most four times the delay before it, so that a freeze between two short delays does not lengthen the next timeout.

## Lower timeouts

A simulated sweep of the burst on both servers with 300 ms pauses, nearly idle, had these false ejections in 6 million writes each.

| `stall_timeout`, ms | 400 | 425 | 450 | 500 |
| --- | --- | --- | --- | --- |
| Ejections | 35 | 4 | 0 | 0 |

The rate falls about ninefold per 25 ms, which predicts one in 13 million writes at 450 ms. That is too close to the 10 million of one burst, so 500 ms stays.
A silence timeout of 600 ms instead of 1 s changed nothing in 1 million writes at 0.5% and at 2% of segment loss. It was not taken: a disk thread's first
delay under CPU overload was over 700 ms, and comes before any lag is reported.

## What the lag cost

The independent audit starved one server, then paused it, and quiet volumes waited 2.0 and 2.4 s beside an idle peer. So the lag excuses a quiet volume's
wait only if the survivor lags too. A survivor's lag now also postpones a stall, since a rarely used volume has heard no lag from a server that does not answer.
That uses the survivor's lag of the last second only: with the peak of 4 s, two pauses of a survivor delayed an ejection past 2 s (seed 3926).
A write that has been queued for 1.9 s counts as a backlog: the last few writes of a draining volume had ejected 1 to 69 replicas per run.
Write-back counted only for the suspect made the capacity evidence flicker on a slow link (ejection after 6 s instead of 1.7 s), so it counts on both sides.

## Real throttles, and two stable collapses

Real disk caps ejected 26 replicas in three runs, and the burst at a constant 300 ms collapsed in two of four. A trace of every device operation showed what
the simulated disk lacked. Linux throttles in periods of 100 ms, separately for reads and writes. Below its cap a disk answers in 1 ms, and above it in batches, out of order.

| Cause | Change | Effect by itself |
| --- | --- | --- |
| Throughput per busy second, and one batch of probes, measured the peer's burst allowance. | `CapacityProbe` must sustain the rate for 700 ms. Busy time is no evidence any more. | Caps of 100 and 50 MiB/s: 15 of 15 busy volumes ejected before, none after. |
| A step to a long latency directly after a saturation was a queue for ever. A drain measured one kind of operation, and the others kept the congestion alive. | 250 ms without a completion end the congestion. | Simulated backlog after 8 s: 6.6 s and rising before, 0.2 s after. |

Four more changes were measured only together. The quiet volumes' p99 fell from 705–881 to 340–470 ms at 80 MiB/s, and from 931–1,678 to 319–474 ms at 500 IOPS.

- A lone fast read no longer ends a congestion of writes. That had opened the window fourfold about every 5 s.
- A late operation returns less than its size to the window. A batch had returned the whole queue, so nothing shortened it.
- Progress probes wait 125 ms on a congested disk. At 500 IOPS they had been about 40% of its durable writes.
- A small request of a volume that has skipped its turn starts at once.

The first version of the second row kept the window's growth during the silence. After a freeze of a saturated disk, a quiet stream then waited 4.9 s.
The first sustained probe began with 37 ms of the required rate. On an equally capped peer, those 60 durable writes completed as one batch after
600 ms of silence, and 22 replicas were ejected. It now begins with what the base latency calls for, and spares a congested peer.

A wrong guess: the store sizes its write-back by its outstanding writes, which fall when writes wait for write-back. Sizing it by the device's queue depth
changed nothing on disks of 4 and 16 GB, and was removed.

The start of a burst under a cap of 400 or 500 IOPS still ejected 17 and 19 replicas. Each period of the throttle looked like base latency, so the window doubled, and each further
durable write lengthened the next silence, up to 1.9 s. Only stopping the growth for operations that had waited through two silences, with fewer progress probes, still ejected in two of six runs.
Such an operation now counts as saturation. In four runs the longest silence was then 198 ms, with no ejection.

After a backlog, write-back kept a queue that hid the true base latency. Draining it every 250 ms took a quiet volume's mean from 18 to 12 ms in three cases under an IOPS limit.

## Left alone

- With 30 busy volumes and mixed traffic, 40–57% of reads are hedged in three simulated cases. Holding hedges back for 900 ms behind a write backlog took one case to 17% and changed no wait.
- At depth 16 under a limit of 1,000 IOPS, goodput is 23% of the "capacity" that depth 128 shows. The device is busy throughout, mostly with write-back. The 6,200 IOPS at depth 128 only fill the store's cache.
