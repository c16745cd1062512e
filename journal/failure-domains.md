# Failure domains of hosts, and a lost rack

## Problem

A rack with 2 of 12 servers and 2 of 4 hosts lost power, under 96 volumes. Every volume had a current copy elsewhere. Yet 18 of 48 takeovers waited, because each had a replica in the rack that might have had later writes. And two dead
servers suspended all rebuilds, so 14 more volumes stayed on one copy.

## Keeping replicas away from their host

| Option | Why not |
| --- | --- |
| Choose the replicas at the attach | They exist before it, and a live migration changes the host anyway. |
| Refuse an attach in a replica's domain | It would fail 7% of the attaches with 30 racks, for a risk that a move removes. |
| A host's domain defaults to its name, like a server's | A machine that runs both under one name would start moves at the upgrade. |
| Move the replica after the attach | Chosen. It is one more rule of the [automatic moves](automatic-moves.md), with their limits and their pause. |

The same rule separates two replicas in one domain, and does that first. No sequence of moves repeats: the other rules never enter the host's domain, except to relieve a disk that is about to fill, and this rule
takes only targets that are safe from filling. If too few domains exist, nothing moves and no check fails, since a warning that nobody can clear would hide others.

## Counting a domain as one outage

| Option | Effect in a fleet of 30 racks of 10 servers, with a threshold of 6 |
| --- | --- |
| Every domain counts as one | Six dead racks, a fifth of the fleet, would be rebuilt into the rest. |
| Only a domain that is wholly down | Nine dead servers would suspend rebuilds, and ten would not. |
| The servers of the worst domain count as one | Chosen. One rack and five other servers are rebuilt. A second rack suspends rebuilds. |

The suspension had also hidden a cost. When no replacement can be placed, each volume examined every disk in every pass. Over 10 s would restart the leader's outage timers. The planner now remembers, within a pass, which
demands have failed beside which peer domains. CPU time of one pass over 60,000 volumes and 7,200 disks, one run each:

| Case | Before | After |
| --- | --- | --- |
| One of two domains is down | 5,090 ms | 74 ms |
| One of 30 is down, and no disk has room | 1,777 ms | 78 ms |
| No rebuild is due (the first run shared its core) | 137 to 154 ms | 90 ms |

## Results

The rack of the first section, on three shared cores and tmpfs, with `rebuild_delay` at 8 s. The attaches caused 38 to 49 moves, which ended within 2.5 s of the last attach.

| Run | Waiting takeovers | Longest takeover | All volumes on two copies | Other guests' longest wait |
| --- | --- | --- | --- | --- |
| Before, power loss | 18 of 48 | | never: 64 of 96 | 605 ms |
| Power loss | 0 | 0.8 s | within 17 s | 618 ms |
| Partition, three runs | 0 | 2.0 to 2.5 s | within 20 to 21 s | 1,005 to 1,011 ms |

The host domains remove the waits, and the new count starts the rebuilds. In three earlier runs of the partition, commands failed, from [two bugs of the test relay](bugs/host/detach-crash.md).

The rate needed no new limit. With 3 of 12 servers lost, disks limited to 50 MiB/s, 1,000 requests/s and 14 volumes of 50 MiB to rebuild, the rebuilds took 24 s. The busiest server copied at 17% of its bandwidth, and the guests' p99 rose
from 3.7 to 7.4 ms, with a longest wait of 154 ms. That is one small run; a full rack was not measured.

## Restarting rack by rack

`ok-to-stop` alone is not enough for a script. After `ssh SERVER reboot` returns, the server may still be up, and the next rack's check would pass. So the script waits for a new process on each server, and then for its replicas.
`status --wait` would be simpler, but never returns while any host is down. A dead host blocks `ok-to-stop` until its [owner suspension](owner-suspension.md): 9 s with `rebuild_delay` at 5 s. Before that, only the host knows which replicas are in sync.

The first draft of the steps to replace an etcd member ended with `etcdctl endpoint health --cluster`. The test showed that it succeeds while the new member has never started, after which stopping another member loses the majority.
