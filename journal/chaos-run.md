# Chaos run on real processes

## Checking the 2 s bound under random faults

With arbitrary faults, nobody outside the system knows whether a healthy in-sync replica existed at a given moment,
and asking the system would let it excuse its own waits. So rounds alternate. A bounded round starts healthy and
affects one server and the control plane, and the bound applies throughout. An unbounded round affects any node, and
only correctness and healing are checked. Disk errors occur only in bounded rounds, so no request may ever fail.

## Does it detect a lost write?

Losing power on one server is repaired from the other, so every tenth round cuts the power of all nodes at once.

| Planted bug | Result |
| --- | --- |
| Journal and direct writes are not synced | Fails in round 0: the replicas are missing, and the cluster never heals. |
| Only guest data is not synced | Fails with 381 wrong reads or errors. |

## Runs

TLS, disks on tmpfs, on a shared machine with a load average of 70 to 330.

| Seed | Length | Result |
| --- | --- | --- |
| 11 | 13 min | A controller aborted in round 77, when all etcd members got SIGTERM. gRPC 1.51's retry filter dereferences a missing `grpc-status`. Retries are now disabled on every channel. |
| 11, 21, 23 | 1 to 4 min | All lost their connections within the same seconds, when another job exhausted the machine's pids; the partition relay needs two threads per connection. In another cluster 24 hosts aborted then, so a host now survives a failed thread start. |
| 22 | 618 s, 55 rounds | Passed: 416 commands, 269 ejections, 297,401 requests, longest bounded wait 1,718 ms. |
| 11 | 1,807 s, 188 rounds | Passed: 1,318 commands, 907 ejections, 1,732,165 requests, longest bounded wait 1,725 ms. |
| 31 | 730 s, 79 rounds | Passed at 40ff2d6, with a load average near 20: 600 commands, 340 ejections, 717,505 requests, longest bounded wait 1,705 ms. |

Commands count both the start and the end of a fault. In the 1,807 s run 125 more were refused, and 53 with seed 31, because disk faults and
takeovers need nodes that other faults had disabled.
