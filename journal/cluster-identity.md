# The identity of a cluster

## Problem

An independent model tester reinstalled one of three etcd members, which bootstrapped an empty cluster at its old address. Each controller picks a random
endpoint, so one in three starts used that member, recorded a restore, and led a second control plane over the same nodes. Reading the code showed the same gap elsewhere:

- A disk of another cluster was mounted and written if its server had the same name, and names such as `server0` are common.
- With a shared CA or in plaintext, a foreign node registered, and its position in another etcd's history looked like a restore.
- A foreign server at a reused address answered `NotFound`, so the host took an intact replica for missing.

## Where the id comes from

These options were compared by their failure cases. Only the last was built.

| Option | Fails when |
| --- | --- |
| A required key in each configuration file | Every existing deployment breaks at the upgrade. |
| etcd's own cluster id | It is a hash of the peer URLs and the token, so a restore to other machines changes it. |
| The CA | Clusters share one, or run in plaintext, and the CA can be replaced. |
| Derived from the oldest term in etcd | Only 256 terms are kept, and an empty etcd has none. |
| Created by the first controller start | After a restore from an empty etcd or an earlier snapshot, the new id locks out every node. |
| The same, with the nodes' id as an alias | Disks need a second id, and one wrong alias merges two clusters. |
| **Created with the first volume, and only while etcd is known to be current** | Two new servers get a volume in an empty etcd before any old node reports. |

The last needs no new evidence. The recovery already knows when etcd may be old: a search is pending, or a restart is unconfirmed. The search ends only after every known server has
sent a heartbeat, and a heartbeat carries the id. A new node that is first to reach an empty etcd holds no volume, so it creates nothing. One compare-and-swap decides between
controllers, and an upgraded cluster takes the same path at a server's heartbeat.

The first design let an etcd without an id adopt any node's. A new cluster without volumes would then take over a foreign server and recover its volumes. So the node must hold a disk or volume
that etcd knows, or etcd must have no server, or a restore must be on record. The price: if a new server registers first in an empty etcd, the old ones wait for
`controller declare-restore`, which the runbook requires anyway.

## Nodes

Each process has one id, which never changes once set. gRPC metadata carries it in both directions, so one check covers every call. A refusal is `UNAVAILABLE`: the caller tries its next controller,
and a host never gives up a volume for it.

A node takes its id only from a heartbeat reply, that is, from an address in its own configuration. Taking it from a controller's call would hand an empty node to whichever cluster once had its
address. But the first attach follows the first creation within milliseconds, so such a call triggers a heartbeat and waits for it.
The opposite order was overlooked at first. With concurrent first creations, a server can learn the id while a call without one is on its way, and then refuses it. That is the likely cause of one failed creation in a test,
which 40 further clusters did not reproduce.
A controller without an id now reads etcd after such a refusal, and repeats the call.

A rebooted server cannot let its disks vote: a single swapped disk is a majority of one, and a mount writes a checkpoint. It reads the superblocks, sends their ids, and mounts once a controller has answered.
That costs no availability, because its replicas [already wait for a controller](fence-generations.md) after a reboot. A daemon that only restarts finds the id in `run_directory`.

## etcd members

The id cannot select the member: a controller that starts knows none, and an empty member or an older cluster has none. The only thing that a controller has is its list of endpoints, so they vote with etcd's own id.
A majority of answering endpoints alone would stop a controller that reaches one member of three, which worked before. So at the start a silent endpoint counts for the etcd whose member list advertises it.

A gRPC channel reconnects unnoticed, so a check at the start is not enough, and a check of each reply comes after the write. A comparison inside each transaction would not cover leases or compactions.
A call therefore first reads the cluster key from its member, unless that has answered within 100 ms, which is shorter than any restart of etcd. The read is serializable, so it needs no quorum.
A controller that is paused between the two can still send one request to a new process. It discards the reply.

## What an independent model tester found

Each was reproduced on real processes.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A new controller with an empty etcd, at an address that another cluster's server still listed, took that cluster's id and registered the server. That is a second control plane again. | Any first heartbeat supplied the id. | A claim without known data is refused for 2.5 s first. A node that has a working controller moves to it and does not return. |
| In a restore without a snapshot, a retrying foreign node raced the cluster's own for the id. | The same. | No id is taken while refused nodes disagree. |
| A restore in the middle of the upgrade created a second id, and a host that was down meanwhile was refused for good. | Servers of 2.0.1 caused an id that only hosts stored, and the search waits only for servers. | Only a server that stores the id causes one. That replaces a delay of 10 s after a restore. |
| A controller did not start with one of two endpoints down, although etcd had a quorum. | Its endpoints were aliases, so no advertised URL matched the silent one. | If the answering endpoint is not advertised either, the number of members decides. |

A majority of the nodes was rejected as the rule for an empty etcd: a reused controller address brings all the nodes of another cluster, which may be the larger one.
Requiring `declare-restore` was rejected because an empty etcd is promised to be noticed without it. The chosen rule delays that recovery by about 2.5 s.

A wrong guess: a rebooted server now reports before its first mount, so the search might have ended without its volumes. With the mounts held by a frozen file system, the search waited.

## Left open

A foreign node that has no other controller, and reaches an empty etcd while all of the cluster's own are silent, looks exactly like one of them. So does a foreign disk or node that has only run earlier releases.

## Tests

tests/integration/control_plane/test_cluster_identity.py. The simulator does not model the id, since its nodes share one process.
