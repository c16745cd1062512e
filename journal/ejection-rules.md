# Four rules for ejection

## Problem

The host's rules for a late write had grown by one exception per failure: 21 fields of evidence, and four functions that each postponed the deadline. They still ejected equal replicas, since a queue
that the server did not recognise counted as time "outside any queue": 46 of [the baseline's](saturation-baseline.md) 48 false ejections. And they were late for a server without CPU time.
[The proposal](overload-redesign.md) was to let servers account for each write's time, and to keep four rules. [The old rules](../experiments/load_evidence/README.md) are kept.

## Result

"Old" is 7baa88f. The middle columns separate the changes.

| Simulator | Old | Old, with the simulator's fix | New host, old server | New host and server |
| --- | --- | --- | --- | --- |
| `slowdown-cpu`: longest wait, s | 1.8-3.3 | 1.8-2.0 | 1.4-1.6 | 1.4-1.5 |
| `slowdown-disk` | 3.2 | 1.3-3.3 | 2.3 | 1.3 |
| `starved-18` | 2.5-2.9 | 2.5-13.6 | 1.3-1.5 | 1.3-1.5 |
| `starved-52`: false ejections | 5 | 0 | 0 | 0 |
| `thaw`: longest wait, s | Fails | 1.0-9.6 | 8.6-13.0 | 1.0-1.5, and **3.1** once |
| `--saturation all`, five seeds | 17 of 60 | 26 of 60 | | 39 of 60 |
| The overload matrix | 323 of 324 | | | 323 of 324 |

**Nine of the saturation cases were the simulator's fault**, and no gain of this design; see below. The host alone does not cure the thaw. The new server mostly does. Of the 21 misses, 20 are the bounds on work per request.

`bench/saturation.py --metadata-factor 0.25 --max-capacity-seconds 15 --steady-seconds 8 --heal-timeout-seconds 60`, two at a time on five cores of a busy machine. Each cell is one run, where the requirement asks for five.
No run had a wrong read or a false ejection. "New host" also admits by completions, and has the old scheduler. The resync of over 60 s with the new one is not diagnosed.

| Resource | Build | C | 0.85 C: longest wait, s; healed, s | 2 C: quiet wait, s; healed, s; goodput ÷ C |
| --- | --- | --- | --- | --- |
| `server-cpu` | Old | 12,270 | 0.63; 2.5 | 1.22; **over 60**; 1.16 |
| | New host | 12,446 | 0.64; 3.5 | 0.71; 35; 1.13 |
| | New host and server | 12,271 | 1.44; 4.8 | 0.67; **over 60**; 1.14 |
| `host-cpu` | Old | 13,120 | 1.12; 3.7 | 1.29; 54; 1.56 |
| | New host | 17,690 | 0.85; 3.8 | 1.02; 20; 1.58 |
| | New host and server | 14,703 | 0.87; 4.6 | 0.94; 22; 1.72 |
| `link` | Old | 8,846 | 0.59; 9.1 | 0.81; **over 60**; 0.98 |
| | New host | 8,868 | 0.57; 9.0 | 0.64; 30; 1.00 |
| | New host and server | 8,683 | 0.65; 9.0 | 0.74; 38; 1.01 |

The aim was half of the code, and that was **missed**.

| | Old | New |
| --- | --- | --- |
| Lines of the evidence, the rules and the prober | 607 | 434 |
| Their constants | 12 | 10 |
| Fields of `BlockedWriteEvidence` | 21 | 16 |
| Lines; constants of all of `src/mirror/detection` | 1,399; 56 | 1,214; 51 |

The rule for no progress is most of the rest. Its allowances for a lagging server come from [real machines](real-fleet.md), and nothing here could show that they are unnecessary.

## The exact conditions

**Backlog.** Disks' capacities are compared while [any disk of the slow server](write-back-window.md#a-saturated-server-that-falls-to-5) has a backlog.

**Queues.** On the link, a write counts as queued while its connection delivers earlier data. A queue needs a busy server: one with a backlog, or with 500 requests or 2 MiB per second.
If both servers have a saturated disk, the deadline of a hung or slow write grows by eight times their mean write latency beyond 75 ms. The longer excess counts, up to three times the shorter.

**Polls.** A host polls only after 275 ms without progress. It asks for a late write's report at intervals of a quarter of the write's age, up to 400 ms, and half as often while all replicas are late.

**Capacities.**

| The write waits for | The survivor must show four times | Load for the proof |
| --- | --- | --- |
| The disk | That disk's rate, and with one disk or all, the sum of the server's saturated disks, which may share a limit | The survivor's server probes its disks, if that takes at most 10,000 operations per second and its writes take under 100 ms. |
| The server's CPU | The server's request rate | The host sends probe writes, which store nothing. |
| The link | The server's request rate and the volume's write rate, since the host's own link may be the limit | The same |

The host's probes last 800 ms, yield to real writes, and repeat after 10 s, or sooner if they succeeded or the slow server's rate has halved.
Devices are not compared if the survivor's takes over 75 ms and over a third of the other's time, because they may share a queue. These are means of about 1 s, and for the survivor the longest of its disk's,
its whole server's and its present silence. A survivor that waits for its CPU must also complete twice the real writes, and with over 100 ms of lag it is not compared with a link or a CPU.

**Lag.** A server whose threads run over 40 ms late states that lag in every reply, and a host applies it to all its volumes there. With the excess over 40 ms:

- The deadline of a hung or slow write grows by eight times the excess of either server, and the 1 s of silence by three times, to at most 5 s. Such a server gets few hedged reads.
- 1.7 s without progress still eject a replica whose server confirms the stall, or answers none of the host's volumes. A survivor that lags by over 500 ms adds eight times the excess over that.
- A poll that took over 1 s raises the lag to its round trip, at most eightfold, for twice that time.

## The simulator drained whole sockets

A starved server answered polls after 1.1-3.3 s, with rates of zero, so no rule could work in time. One iteration of its loop received every connection's whole window. I began a receive limit for lagging servers, and found that
`SocketConnection` has always had one: the rest of a message and 64 KiB. The simulator now has it too. On the host's side it cut the goodput of `host-cpu` to 0.54-0.59, because the model's sends have no such limit, so it applies to servers only.

## Options

| Question | Tried | Result |
| --- | --- | --- |
| Delete the host's probes? | The 32 link and CPU cases at 10% and 50%, without them | 7 fail: the slow replica stays, and guests wait 5-8 s. They stay, in 60% of the lines. |
| Use the peer's history of 10 minutes? | Not built | It is stale when both replicas slow down together. |
| One cost instead of operations and bytes? | Not built | Equal devices differ several times by their request sizes alone. |
| Must the volume's own rate show the factor against a starved server? | Yes | `starved-18` waited 10-14 s: the ratio of one volume varied between 2 and 7. Without it, 1.3-1.5 s. The server's own statement excludes that the host is the limit. |
| Compare two servers that both lag? | Yes | The simulator passed, but two equally starved real servers ejected each other: their bursts alternate. The peer's lag must be under 100 ms. |
| Confirm a lack of capacity without interruption? | Yes | A lossy link waited 2.3 s, and one of 12 slow disks under a lag stayed. Gaps of 400 ms are now allowed. |
| Always require a third of the suspect's latency from the survivor? | Not built | A healthy survivor may take 900 ms, so guests would wait 2.7 s. The ratio applies from 1 s. |
| Compare devices of similar latency from 300 ms? | Yes | On a shared device, 220 ms on both sides ejected one. The bound is 100 ms. |
| Keep guest writes from every target until its admission? | `thaw`, five seeds | No difference: 0.8-1.1 s against 0.6-1.1 s. |
| | `link`, one run | Healing took 19 s instead of 9 at 0.85 C, and 43 instead of 30 at 2 C. Each withheld write must be copied within the resync's limit. Only replicas that were ejected as slow wait now. |
| Bound `WritePacer` by one to three times the source's queue? | The resync at half the speed and depth 1,024 | It never ends. A cap of 4 s lets it end, and cuts a wait of 8.2 s at 30% to under 6 s. |

## Work per request

| Change | Gain by itself |
| --- | --- |
| The first poll after 275 ms instead of 50, later ones closer to the stall time, reports by the write's age, and no pings for receipts | Polls per request in `work-many-disks`, with the old scheduler: from 0.41-0.63 to 0.05-0.10 up to the capacity. Above it, from 2.11 to 0.27-0.52, with admission by completions. |
| No hedge for a read that is in a moving queue on both replicas | In the matrix at twice the capacity of a link or CPU, 0.20-0.64 of the reads were hedged, and now at most 0.05. Reads had waited behind the volume's own writes. |
| Half the reports while all replicas are late, and later polls under a lag | Polls in `work-cpu`: from 0.12 to 0.07 |

The simulator's bound of 0.02 more polls per request is **still missed** above the capacity. Fewer polls below it made that bound tighter. A late volume needs a report about every second to notice a slowdown, whatever it completes.

## The slowest requests

**Reads in a freeze.** One late read set the median and the peak of a replica's latency, and both delayed hedges. After one read of 240 ms, the median alone made a read in a freeze take 413 ms. The peak now counts only for a replica
that is reported as slow or has a queue, and a fast read overrides the median: under 50 ms. On tmpfs, 100 volumes waited 39 ms even before that. A survivor's own slow read cannot be avoided.

**Writes in a freeze** cannot reach 0.4 s. With the reference tails on both servers and pauses of 300 ms, `sidewinder-measure-detector` counts these false ejections in 200,000 writes:

| `stall_timeout`, ms | 350 | 375 | 400 | 450 | 500 |
| --- | --- | --- | --- | --- | --- |
| Old | | 33 | 7 | | |
| New host, old server | | 41 | 9 | | |
| New server, probes up to 125 ms apart | 264 | 68 | 24 | 1 | 0 |

That server's probes are further apart than the old ones, and a gap adds to the pause. Without the spacing, 375 ms had 7 ejections, and with at most 50 or 75 ms about 45. But 50 ms failed one of four thaws,
and 75 ms one burst test, so **the spacing stays and the margin of the default is smaller than it was**.

A wait of 0.4 s needs a timeout of about 375 ms. A pause that follows a slow operation looks the same for that long.

**An attach on a congested network** is not fixed. At 300 ms each way, the handshake, the open and the record are seven trips, or 2.1 s. Waiting for that replica therefore misses the 2 s too.

## Wrong guesses

- "The thaw's extra messages are the host's probes." They did not change with the probes' condition.
- "A slow survivor is harmless." It was itself a suspect, and the record against a hung replica was withdrawn again and again. A replica with a hung write is now no survivor.
- "An idle server states its lag." It runs no timer, and the reply to a late poll can precede the measurement. A slow poll now keeps the last lag alive.
