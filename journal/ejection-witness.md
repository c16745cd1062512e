# Which witness commits an ejection

[Quorum mode](quorum-mode.md) has since replaced this setting, and the benchmark is now `bench/control_plane_pause.py`.

## Problem

Before a host acknowledges a write that only one replica has, a third party must know that the other is stale. The
host's state file is always reachable, but is lost with the machine. etcd survives the machine, but may not answer.

## Availability

`bench/ejection_witness.py`, with and without `--set host.mirror.ejection_witness=etcd`: 50 volumes on 10 hosts at
1,650 IOPS, three controllers, three etcd members. One server freezes while the listed nodes are paused for 8 s. One
run of each, at the same time, with memory-backed disks, on 32 shared cores at a load average near 100. Each checked
198,000 requests and found no wrong read.

| Paused | Longest wait, `state_file` | Longest wait, `etcd` |
| --- | --- | --- |
| Nothing | 532 ms | 575 ms |
| One controller | 521 ms | 2,544 ms |
| One etcd member, each in turn | 517, 508, 515 ms | 2,559, 2,603, 3,591 ms |
| All etcd members | 549 ms | 8,494 ms |

We expected only the loss of etcd's leader to break the 2 s bound. Any one silent node does: some host is calling it, and
waits for a 2 s timeout. Shorter timeouts or hedged calls would shorten those rows, but not an election or an outage.

## Safety

Kill server A, send 100 writes one at a time, then kill the host and server B. Start A, take the volume over on another
host, and declare B lost. Three runs gave the same results. In every case the attach waited until the declaration.

| Witness | Control plane during the writes | Acknowledged | After the declaration |
| --- | --- | --- | --- |
| Either | Up | 100 | Listed as lost; A is not served |
| `state_file` | Down | 100 | Listed as uncertain; A is served without those writes |
| `etcd` | Down | 0 | Listed as uncertain; A is served, and lacks no acknowledged write |

The controller does not know a host's setting, so its warning in the last row is unnecessary.

## Decision

`state_file` is the default. It serves old data only after four overlapping failures (A, the control plane, the host
machine and B) and an operator's `--allow-data-loss`; those writes existed only on B, so no witness could have saved
them. `etcd` misses the 2 s bound after two failures. It remains as a switch for sites that prefer the wait.
