# Accumulating the detector's evidence

## Problem

Two million seeds at 32a7406 had eight waits over 2 s, and a lossy link still delayed a busy volume for longer than that.

| Seeds | Cause |
| --- | --- |
| 800345237, 801057733 | After a pause or a partition the server completed a burst. Its peak rate counted as overload for 2 s, so the pause became queue time and excused the hang that followed. |
| 800881300, 801134269, 801491408 | A slow disk completed its writes in bursts, with the same effect. |
| 801100291 | A confirmed lack of capacity also needed the very last report to agree. |
| 800092259 | After a reconnect, one report of saturation excused the write, while the lack of capacity needed 500 ms. |
| 800404069 | Not the detector: with three replicas, one stayed marked as unresponsive after the only other survivor had failed. |

The first four rows share an asymmetry: one sample excused, but only an unbroken run of samples accused.

## Options

| Option | Result |
| --- | --- |
| Always eject at 1.9 s below 2 MiB of backlog | Rejected by arithmetic: 4 volumes at depth 128 on 200 IOPS wait 2.6 s behind 512 KiB each. |
| A gap tolerance for each kind of evidence | The previous design. Each new seed needed another. |
| **One saturating up-down counter for the overload, and one for the lack of capacity** | All eight seeds passed, the last with its own fix. At 15% loss, runs with a wait over 2 s fell from 4 of 45 to 0 of 160. |

The lossy runs also needed the comparison to continue on the peer's reports, since the loss delays the suspect's. That was not measured by itself.

## A frozen replica beside a lagging survivor

A survivor's lag postponed a stall by up to 5 s, because the suspect's thread might lag too. A fixed cap would eject whenever one thread of a starved
server is silent, and iterations of 4 s have been measured. So a host shares among its volumes when each server last answered with a lag, and the cap of 1.7 s
applies once the whole server is silent or confirms the stall. With both servers running 60 ms of every 550, the wait fell from 2.1 s to 1.7 s.

## A lagging server with a tenth of the CPU time

Its confirmation grew with its lag, and its bursts of receipts reset the evidence. Capping the first and ignoring the second was wrong by itself: with 15 to 45 busy volumes,
a server with *half* the CPU time was then ejected in 6 of 45 simulated cases, against 2 at 32a7406. An iteration of 600 ms had left its rate over 400 ms at zero.
With that period and the lifetime of a report extended by the lag, none was. The same cases showed a probe window that had grown on 4 KiB probes, and then
queued 2.8 s of 64 KiB probes ahead of the guest's writes.

## The overload matrix

| Change | Effect by itself |
| --- | --- |
| A read's queue cost follows the replica's reply interval | At half the IOPS, hedges fell from 11-12% to 0 under deep reads. At a tenth and twice the capacity, from 24% to 0. |
| A write that is 500 ms older than the volume's next read goes first (not kept) | Three misses of the busy wait ended, but reads stopped for long enough to be hedged: four misses of goodput. |
| Reads and writes take turns in the ratio of their backlogs, up to 8 | The three misses ended, with no new one in 48 mixed cases. With 30 volumes a turn took 1 s, and goodput fell from 0.91 to 0.83, so a turn also ends after 100 ms. |
| Background requests keep 2 ms at an otherwise idle device (not kept) | A quiet volume's mean during a resync at 850 IOPS fell only from 49-59 ms to 33-42 ms. The window had taken 6-24 ms for a base latency of 1.2 ms, and kept that much queued. |

The benchmark itself caused several of the late ejections on real processes. On a busy machine its CPU limit stopped a server late, so one at "a tenth" delivered
up to as much as its peer. It also counted from the start of an open loop, whose first writes do not wait, and required an ejection where no write waited even 1 s.

A disk with a tenth of the IOPS was ejected after 4.4 and 4.8 s in two of three runs at depth 1,024. Its peer had shown seven times the operations, but not the bytes, and
its own write-back queue suppressed the capacity probe. With a probe in that state, all 24 ejections of six runs came after a wait of 1.6 s.
