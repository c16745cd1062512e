# Snapshots of several volumes

## Problem

A database with its log on another volume cannot recover from two snapshots of different instants. The group must be what a power loss could have left: if it has a write, it has every write that was acknowledged before that one was sent.
The volumes of one host run on different threads, so no single call can cut them all.

## The cut

A group is wrong only if a write on volume A is sent after A's cut, is acknowledged, and a write that depends on it reaches volume B before B's cut.

| Option | Result |
| --- | --- |
| Hold new writes on all volumes, cut each, release them | The first plan. It needs a pass to start the holds before the first cut, and a further queue that the cancellation of a disconnected guest's writes must know. |
| Block each data thread from its cut until the last one | Stops every other volume of those threads, and two groups could deadlock. |
| Cut without a hold, and retry if a write was acknowledged in between | Never ends on a busy volume. |
| **Hold each volume's completions from its own cut until the last cut** | Chosen. Requests still reach the servers, so one is delayed only if it completes during the hold. A late reply is always legal, so no ordering rule changes. |

Reads are held too, since a guest could learn of a write from one. A cut only queues a frame for each replica, so a frozen server does not lengthen the hold. A volume whose replicas differ cannot be cut at once; the host
waits for that before it starts a hold.

The hold ends by a timer on the volume's own thread, so a coordinator that loses its CPU delays no guest beyond it. The cuts are *tentative* until every hold is known to have lasted. Without that, each failed attempt would leave confirmed copies
with the snapshot's name, and the leader adopts such copies once their request has left the list of the last 32 failed ones. The timeout starts at 4 ms and doubles up to 64 ms, so that a host without idle cores still finishes.

## All or nothing

The leader completes a pending snapshot whose cut it finds, which would expose one member alone. So a member stays hidden until one etcd transaction over all records has shown them all, and otherwise expires. Each attempt of the controller has a new request id:
with the same one, a host would return the earlier cut of one volume together with a later cut of another.

Hidden snapshots that get their name at the end would have needed no new field. But a restore of etcd takes names from the copies, and deletes hidden ones.

## Results

Two writers send dependent writes through four volumes in opposite orders. Three servers, two hosts, the controller and etcd shared two cores of a machine with a load average of about 90, with disks in memory. One run each.

| Volumes | Longest hold of a group: median, maximum | With a frozen server |
| --- | --- | --- |
| 4 | 0.5 ms, 1.3 ms (20 groups) | At most 0.7 ms (6 groups) |
| 32 | 2.4 ms, 4.0 ms (20 groups, of which 4 or 5 needed a second attempt) | At most 4.7 ms (6 groups) |

The longest write during the freeze took 0.64 s, which is the ejection. The command took at most 1.2 s.

With the hold removed, the test of these writers failed in one of four runs: the cuts are only about 100 µs apart. So unit tests check the hold itself.

In four runs with random kills, pauses and freezes of the servers, the host and two controllers, all 168 groups were created whole and consistent. So were six groups of a QEMU guest with one vhost-user and one NBD disk.

## Open

- Attached volumes on two hosts are refused. Holding across hosts would add a network round trip to the pause.
- After a restore of etcd, nothing shows that a copy belongs to a failed last attempt; see [the orders](snapshot-orders.md#groups).
- The simulator runs a rejected cut, but no group.
