# A design for overload control with half the code

**Status: a proposal. [The server](device-model.md) and [the host](ejection-rules.md) were built with changes.** It follows from [the diagnosis](overload-collapse.md) and [the baseline](saturation-baseline.md). Each part says whether
an experiment supports it. Build it beside the present one, and compare both on `bench/saturation.py`, the simulator's overload and burst matrices, and the slow-disk tests.

## What the measurements ask for

1. The store must do less per request, and never more as latency rises. No scheduler helps a device whose work grows with its queue.
2. A long queue at the device harms mainly through the work and the ejections that it causes. A tight window alone made the longest wait worse in most runs. So the window may be
   approximate, and **nothing but the window may depend on its estimate**. Today probes, group commit and ejections all do.
3. An ejection for slowness is the step that makes an overload last: it adds a resync, and the rejoin brings the load back.
4. Overload must not be inferred from latency. The server knows where each request waited, and should say so.

## What goes

| Class | Lines | Replacement |
| --- | --- | --- |
| `DeviceWindow`, `SharedQueueState` | 656 | `DeviceModel`, about 200 |
| `CapacityMeter`, `DiskLoad` | 282 | The rates of `DeviceModel` |
| `WriteServiceTracker`, `LagMeter`, `LaggingServers` | 200 | The time account |
| `RequestScheduler`'s bypasses and turns | about 130 of 329 | One `FairQueue` |
| `LoadEvidence`, `EvidenceCounter` | 235 | `ReplicaLoad`: the last report, and since when one condition has held |
| `GetQueuedDeadline`, `GetEqualDelayEndTime`, `GetEqualDeviceEndTime`, `IsWriteHungBesideSlowDevice` | about 130 | Four rules |
| The host's `CapacityProber`, and `kProbeWrite` | 183 | The peer's history; see the first open question |
| `BandwidthEstimator`, `BandwidthLearner`, `BandwidthCheck` | 345 | The sustained rate of `DeviceModel`, once the 20% tests pass with it |

`CapacityProbe` stays, under a budget. `DiskProber` stays, with one interval rule.

## One model of a device

One cost formula serves the window, the queue, the resync's limit and the reports: **cost = 64 KiB + bytes**. `DeviceModel` has four values.

| Value | Definition |
| --- | --- |
| `delivered_rate` | Cost completed per second, over 400 ms or two latencies if that is longer. It has no memory: that [caused the slow ejections](overload-collapse.md#a-saturated-disk-that-slows-down). |
| `sustained_rate` | The highest cost per second over any full second of the last 10 minutes. A lower bound of the capacity, which a throttle's burst allowance raises by at most a tenth. |
| `base_latency` | The lowest mean latency of any 100 ms in the last 4 s, at most 900 ms. A mean needs no rule for random latencies. |
| `oldest_operation_age`, `last_progress_time` | As `MonitoredDisk` has them |

The window is `delivered_rate × (base_latency + 50 ms)`, and at least 8 operations. Two rules move it.

- While requests wait and the latency is under `base_latency + 50 ms`, or nothing completes, it doubles every 50 ms, up to 256 times. The reference burst needs that.
- At each multiple of 2 s of the monotonic clock, a window that was full is halved for one latency. All disks of a machine do so together. A queue then halves,
  so a base that includes one converges to the device's own latency plus about 50 ms. A constant latency loses half a round: 7.5% at 300 ms.

No state says whether a latency "is a queue", so refutation, congestion and contenders go. Disks with one `st_dev` add up their `delivered_rate` and share one budget
of cost in flight, from which each takes in proportion to its backlog. That gives a hot disk its share, which equal minimum windows do not. None of this section is tested.

## One fair queue

Start-time fair queueing by cost, with one flow per volume, one for the store's own work and one for background traffic. Reads and writes of a flow keep their arrival order, per credit class.

- The store's flow has write-back, checksum passes and checkpoints. Its weight is that of the writers whose debt it pays, and rises linearly with the fill of the cache,
  the journal and the log. A pass is then spread over the whole time to the next one.
- Background traffic has a weight of 5% while guests wait, and its 20% limit otherwise. Its reads and writes count with the checksum pages that they cause.
- One bypass remains: a flow with nothing at the device starts one request of up to 64 KiB. Probes and membership records use it too, as a flow each.

## Work per request never rises

| Work | Rule | Evidence |
| --- | --- | --- |
| Journal batches | At most four partly filled batches per latency, and at most 50 ms apart | Measured, from 32 ms of latency. At the capacity, batches are still a third of all operations, so try 4 ms. |
| Segment markers | One write per segment. Later batches wait for it, or the next segment's marker is written ahead. | Measured, without the wait |
| Write-back | Start at a quarter of the cache instead of a 32nd, with checkpoints by size | Mixed: a third fewer on a small working set, but some of the longest waits. Try it last. |
| Journal space | In a file, write the next segments with zeroes ahead of their use, as paced background work | Two pairs of runs |
| Progress probes | At most one per latency and kind, and none while another disk of the device completes later operations | The first half is measured |
| Capacity probes | Only on a disk with a latency under 50 ms and no backlog, one per server at a time, within 5% of the cost that the server delivered in 10 s or 64 MiB | Measured without any probes |
| Stored marks | One per second on a busy disk | Small: 0.02 to 0.04 per request |

The simulator asserts it with `DeviceAccounting`: at 2 C, no purpose's cost per completed request exceeds that at 0.85 C by more than 0.01 operations.

## The time account

Each reply carries three times, in one byte each on a logarithmic scale: `cpu_wait` from the socket's receive time to the dispatch, plus from the completion to its handling; `scheduler_wait`, with any
wait for journal or cache space; and `device_time`. The rest of the round trip is the link. The loop bounds its own lateness by the start of its previous iteration, so this needs no system call.

A late write has no reply yet. So the progress reply has the same account for the stream's oldest write, and `delivered_rate` and `sustained_rate` for the disk and for the whole server, and whether each has a backlog.
That replaces `LoadReport`. Hosts are upgraded first, and a server without the account is ejected only by the first rule and by errors.

## Ejection

A survivor must have stored the write. Write errors and the 90 s rule stay.

| Rule | Condition | When |
| --- | --- | --- |
| No progress | No completion on the disk, or silence. `cpu_wait` extends the silence only if the survivor has it too. | `stall_timeout`; 1 s |
| Hung operation | The write is at the device, and operations that started 300 ms after it have completed | `request_deadline` |
| Slow device | `device_time` and the link alone take `request_deadline`, and the survivor's take **under a third** of the suspect's | `request_deadline` |
| Far less capacity | For 500 ms the suspect has a backlog, the survivor has none, and the survivor's `sustained_rate` is over four times the suspect's `delivered_rate`. Compare disks if the wait is for the scheduler or the device, and whole servers if it is for the CPU or the link. | 400 ms before `request_deadline` |

Time in any queue ejects nothing. "A write waited outside any queue" caused 46 of the baseline's 48 false ejections, so that rule goes
instead of gaining another excuse. The ratio replaces today's thresholds of 1 s, between which equal devices of 800-990 ms eject each other.

## Damping

- The last two rules need a token from the suspect's server, in its progress reply. The server offers it to the volumes with the most cost first, to half of its load at once, and to the rest after 300 ms if its backlog
  stands. Hosts cannot coordinate, and relieving the server may be enough. The first two rules need none.
- A server admits no resync and no rejoin of a replica that was ejected for slowness while it has a backlog. After 60 s it admits one at a time, so every resync ends.
- Guest writes go to a resync's target only once it is admitted. Today all 400 targets take them from the thaw on, which doubles the device's load in one step.

## Admission and threads

Both front ends admit 32 requests plus those that the volume completed in the last second, while every in-sync replica reports a `cpu_wait` or the host's own loop is late. The prototype for NBD raised the goodput from
1,100-2,000 to 16,300-18,000 IOPS. Put it in `src/attachment`, as one question that both front ends ask. `ThreadPackingPolicy` takes thread CPU time for load, and never runs more threads than the process gets CPUs.

## Work packages

| Package | Directories | Work | Done when |
| --- | --- | --- | --- |
| A | `src/store` | Group commit, one marker, paced passes, written journal space, marks, later write-back | Batches and markers per request do not rise with latency; no wait over 1 s while C is measured |
| B | `src/replica`, `src/protocol`, `proto/data.proto` | First the account and the report, as the interface for C. Then `DeviceModel`, `FairQueue`, probes and tokens. | Quiet volumes keep 2 s at 2 C on both shared devices; the resync ends; the burst passes |
| C | `src/mirror` | The four rules, `ReplicaLoad`, writes to admitted targets only, and a bound on `WritePacer`'s hold | No false ejection in the grid; the cases of the slowed disk and the starved server pass |
| D | `src/attachment`, `src/frontend`, `src/runtime`, `tests/simulation` | Admission and threads; CPU time, a device that servers share, and the assertion above in the simulator | Goodput of 0.9 C for both CPU resources; the case of shared CPUs passes |

A and D depend on nothing. C can start against a simulated report.

## Open questions

- A link or CPU with a tenth of its peer's capacity from the start, under a closed loop, leaves no history. Only the host's probes find that today. Delete them last, and only if the simulator's link and CPU cases pass.
- `sustained_rate` is stale if the survivor has slowed down too. "The survivor has no backlog" guards that only at the present load.
- Servers on one device, as in a local cluster, share no budget. They rely on the aligned halving alone.
