# Repairing a volume whose owner is down

## Problem

Only the owner copies data. An independent model tester cut a host's power and then killed one of its volume's servers. The controller created a replacement, and nobody ever filled it.

## What can be known

That exact case has no safe answer. With etcd's set {A, B} and A gone, the owner may have ejected B, and acknowledged writes on A alone, without reaching etcd. The model finds that in
11 steps. So the volume has to be made safe *before* the server is lost, while every replica of the set can still be fenced. A volume that was already degraded has only its survivor to fence.

| Option | Why not |
| --- | --- |
| Fence only once a repair is needed | By then a server is gone, so it helps only volumes that were degraded before. |
| Detach by force | The VMs of a host that was only cut off would lose their disks, and anybody could attach or delete the volume. |
| Fill a third replica without fencing anybody | It could never be shown to be current while the owner may be writing. |
| Keep the owner in etcd, and grant generations to a second host too | Grants, reports, status and the restore of etcd all assume that the owner holds the generation. |
| **Detach by force, remember the host, and attach it again when it returns** | Repairs are those of any detached volume. Seven places ask which host has the guests. |

So each volume of a dead host is opened once elsewhere, reconciled and detached. That also lets a later takeover proceed with one server, and stops the volume from blocking `ok-to-stop`.

## When to fence

A host that cannot reach a controller must keep serving, so missing heartbeats are no reason. Each server reports the replicas that have no stream, and the leader waits until that has held for every replica of
etcd's set for `rebuild_delay`. A paused daemon keeps its connections, and is never fenced. The fence itself is a takeover's, so a wrong guess costs time and no data.

A replica without a stream also describes a server that has just restarted. That is unsafe, which the model shows in three steps: its disk may be an old copy, the owner's state file may be the
only evidence, and a fenced owner deletes that file. A server therefore reports a replica only if a host has stored a write or a record since the mount. The price is that a dead host's volumes still wait
if one of their servers restarts within `rebuild_delay`, or together with the host.

## The return

The owner's old mirror meets a higher fence and stops. It holds its guests' requests until their connections are closed, so they see no error, and repeat them on the new attachment. An ordinary attach
could raise the sequences by which a host revokes former clients; the resumption keeps them. A client that does not reconnect loses its connection, as it does at a restart of the daemon.

A restore of etcd can bring back a suspension that a takeover has ended, and the resumed host would then admit clients that another guest has replaced. A suspension therefore counts only while its host is the volume's only guest host, which a restore
recovers from the servers' grants. The grants also name a suspension that the snapshot lacks. In plaintext there are none, so the volume then looks detached, and needs an attach.

A server that dies between the suspension and the repair's first record leaves the volume waiting for it, although the owner's state file might have sufficed. That window is one attach long.

## Checks

`owner_suspension_model_test` searches 10.5 million states with up to three replicas, and finds its four planted bugs. Its first counterexample was the model's own: it counted a superseded mirror, connected to an ejected
replica, as a serving owner. The simulator could not close a connection across a partition, so a host that was cut off was never suspended there; connections can now expire.

## What an independent model tester found

No write was lost and no read was stale, with QEMUs on both front ends: through a firewall's partition that outlasted keepalive and healed in three orders, a pause of 75 s, a return during the rebuild with and without
state files, takeovers, a detach and a new volume of the same name, and four stages of an upgrade from 2.0.1. Servers of 2.0.1 report no abandoned replica, so their volumes wait as before.

| Find | Cause | Fix |
| --- | --- | --- |
| None of six volumes was suspended within 90 s of the partition | Keepalive covers only a connection without unacknowledged data. Linux retransmits a server's last reply for about 15 minutes. The simulator's connections expire on request. | `TCP_USER_TIMEOUT` of 60 s on accepted connections. All six are suspended within 74 s. A paused daemon whose receive buffer is full now loses that connection too, and reconnects. |
| A resize was confirmed, and the returning daemon offered the old size | The check of the owner's size asked `owner_host`. | It asks `GetGuestHost`, so the resize is refused. |
| A restore of etcd from before a suspension took the disks from running VMs, and one from during it undid a later detach | Only etcd knew of the suspension. | Grants carry it with the guest hosts, and the detach of a suspended owner issues a new grant. |

The timeout seemed to fail at first, for the two busy volumes. The test's firewall dropped packets in the output hook, which the sender sees as local congestion, and not as loss. The figures are from drops in the input hook.
