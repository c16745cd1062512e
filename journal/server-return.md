# A server that returns during its rebuild, and maintenance

## Problem

An independent model tester restarted a server just after `rebuild_delay`, with four volumes that had missed 1 MiB each of 100 MiB. The rebuilds went on: 404 MiB
were copied in 44 s, 377 MiB of them from the returned server, which ended up empty. Rebooting each of 300 servers for over five minutes would
copy every replica of the fleet.

## Cancelling the rebuild

The mirror already resynced the returned replica, since it drops a retiring one only when two others are in sync. Nothing then took the decision back.

| Option | Why not |
| --- | --- |
| Cancel when the server registers again | Its resync may fail or be longer than the rest of the rebuild, whose progress would be lost. |
| Compare the remaining bytes of both | They are estimates before a comparison has run. Letting both run needs none, and costs only what the rebuild copies meanwhile. |
| Cancel any move whose old replica is in sync | That describes every move of an operator. |

So the layout records that a replica retires only because it was unreachable. The rebuild is cancelled once that replica and every other one but the
replacement are reliable, and none has a reason to be replaced. A disk that returned errors does not get the flag. The step is the existing
cancellation of a move, which has no effect once etcd's set names the replacement, so it cannot race a rejoin.

The same case now copies 24 MiB in 4.9 s, 4 MiB of them to the returned server, which keeps its four replicas.

## Maintenance

A flag without an end, like a forgotten one, would leave volumes on one copy for good, so the command requires a duration. Two clocks can end it:

- The wall clock alone extends it by as much as the clock is set back.
- The leader's monotonic clock alone starts again with each leader.

It therefore ends at the earlier of the two, and the leader then removes the record, so that status and planner need no clock. An early end only starts a
rebuild. The outage timer keeps running, so a server that is still down is rebuilt at the end and not `rebuild_delay` later. Servers in maintenance do not count
toward the suspension of rebuilds: a planned reboot of one rack would otherwise stop the repair of a server that dies elsewhere.
