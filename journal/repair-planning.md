# Placement and repair

## Creating a replica

The first design recorded a pending replica in etcd, created it, and then committed it. That needs a state, a timeout and a
clean-up, and a retried creation can bring back, empty, a replica that was since lost. Now the replica is created first under a
new id, and one transaction names it. The price: a controller that crashes in between leaves an empty replica that nothing
deletes, since an unknown replica may be all that is left of a volume after a restore of etcd.

## Choosing disks

Always taking the emptiest server would send every rebuild to a newly added one. The placer takes the emptiest of three random
servers. For 60,000 volumes on 300 servers, the unit test finds every server within 2% of the mean and with at least 190 peers.

Placing from the cache alone put four concurrent volumes on the same one of two disks. Each controller now counts its
placements in flight.

## One step at a time

The planner is a pure function from a snapshot to at most one step per volume, and each step is a compare-and-swap on the layout
revision and the assignment sequence. So the election only saves work. A lease would not be enough: a paused leader acts after
it has expired, and etcd 3.4.23 can revoke all leases at once.

A limit on the rate of rebuilds was rejected as the guard against storms: it would still copy a whole rack, only later.
Rebuilds for unavailable servers stop while too many are unavailable, and their timers restart, so the last servers to return
get the full delay.

A repair moves to another host after 10 s without service, and blocked repairs do not count toward a host's 64. Placement avoids the last eight servers on which a resync of the volume was given up.
A maintenance ends at the time that the controller's clock gave it, or once the leader has observed it for its whole duration, so a clock that is set back does not extend it.

## What failed

| Found by | Fault | Fix |
| --- | --- | --- |
| Simulator, 2% of seeds | Replacements that failed in turn filled the four slots of a layout, and the volume stayed degraded | A stale replica is given up, the least useful first |
| Simulator | A drain then took the last slot, leaving three retiring replicas | A missing second replica comes before any move |
| Integration test | A disk rolled back to just before a detach passed the heartbeat's older mark, and the volume showed as healthy | The audit after each mount checks the marks of the detach |
| Integration test | A placement that had reached the cache was also counted as in flight, which unbalanced disks and refused volumes that fit | A reservation stops counting once the cache has its replica |

## A heartbeat from an earlier process

In seed 62186912, a heartbeat from before a disk's replacement arrived after the new process's. The new disk then looked missing, and a healthy replica was moved. A heartbeat now
carries its time, and the record the start of the registered process. One that precedes that start by under 30 s is ignored. Comparing the two starts instead would ignore a server
for ever after its clock was set back, and a counter would cost an etcd write per heartbeat.

## A lost replica that returns

In seed 63212452, a replica that was declared lost returned and became the only in-sync one. Both targets were then wiped. The planner saw no source and replaced neither, although the
owner was serving. The first fix let the planner accept such a replica as a source.

Seed 68000312 showed the cause: the lost flag outlived the loss. The returned replica was in sync, its peer was wiped, and the peer could not be declared lost, since no other member
counted as a survivor. A scripted scenario then gave a **stale read**: the returned replica survived an ejection that etcd missed, and the takeover did not wait for it.

| When to clear the flag | Result, by analysis except for the last |
| --- | --- |
| The planner sees the server up | Presence outlives a server by seconds, so it would revoke a declaration that follows the crash at once. |
| A membership record names the replica | An attach that waits for the wiped peer reports no record. |
| The peer is declared lost too | Ends the wait, but leaves the stale read. |
| **The owner reports an open stream** | Ends both (`LostReplicaTest`). |

An idle stream also outlives its server, so a mirror closes it when it learns of the declaration, and only a status with the current layout revision counts. The replica must be in etcd's
set and not rolled back. The flag only exempts a replica from being fenced, so clearing it returns to the protocol that the membership model checks; the model has no such flag.
A snapshot of etcd can hold a flag that was cleared since, so a restore clears it for every replica that a server lists. Until the owner's heartbeat clears the flag, an ejection that leaves only lost replicas waits for etcd.

The simulator then let declared servers return intact. In seeds 82571870, 82617625 and 82687765 an attach decided on a stale replica a few milliseconds before the returned one opened,
then kept both and reconciled them into a **mix of old and new blocks**. The operator had accepted the loss, but the data was there. An attach now gives a lost member the usual time to
answer (`AttachHearsAReturnedReplicaThatOpensAfterItsStalePeer`). One that opens after that, but before the commit, is still mixed in.
