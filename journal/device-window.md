# How much work a server keeps at a device

The design below was replaced: its open start delayed quiet volumes by seconds. See [overload](overload.md).

## Problem

Two requirements conflict. On a saturated disk, one volume at depth 1,000 puts seconds of work in front of every other
volume, probe and membership record, so the work at the device must be bounded. In a burst, a disk has a 300 ms tail
but spare throughput, and any bound adds a second disk round or a growing backlog, which leads to false ejections.
Latency is high in both cases.

## Options

Virtual time, one seed, one device read per request (`tests/unit/replica/request_scheduler_test.cc`). The first three
columns are the longest wait in the server at 5,000 requests/s. The last is the longest latency of a depth-1 volume
beside volumes at depths 1,000 and 100, on a disk limited to 300 IOPS.

| Bound | Median 20 ms, p99 300 ms | Constant 300 ms | Constant 900 ms | Quiet volume, saturated disk |
| --- | --- | --- | --- | --- |
| None | 0 | 0 | 0 | 3,670 ms; the busy volumes share 9:1 |
| Fixed, 64 requests | over 6 s | over 11 s | over 11 s | 217 ms |
| Adaptive, 200 ms in all | 0 | 0 | over 10 s | 207 ms |
| **Adaptive, 200 ms beyond the intrinsic latency** | 0 | 0 | 0 | 214 ms; the busy volumes share 1:1 |

"Over" means that the backlog had not drained when the run ended.

## Choice

The window starts open. Each completion gives an estimate by Little's law: the device finished the work that was ahead
of this operation within its latency. Eight late completions in a row shrink the window to that estimate, and any
prompt one raises it.

Two observations separate delay from queueing without a trial:

- A saturated device completes work continuously. A gap in which it completed nothing is therefore intrinsic latency.
- An operation that a later one overtook shows the tail, not a queue. This rule changed nothing in the table, and looked
  unnecessary, until a test with batches of 5,000 showed that the stragglers of one batch closed the window for the next.

Shrinking as a trial, to see whether latency follows, was rejected on paper: at a constant 900 ms the trial itself adds
more than a second. Reads and writes have separate windows, because a controller can block one and serve the other.

## Cost

The first overload is not bounded: what a volume has sent before the queue is evident is already at the device.
