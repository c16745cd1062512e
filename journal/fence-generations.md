# Fences that outlive a rolled-back or frozen disk

**Problem.** Seed 800649800, with the recovery faults forced, lost an acknowledged write. A paused host was taken over. The disk of its only in-sync
replica was then rolled back to before the new fence. The host resumed, found its own marks covered and its own fence in place, and acknowledged a write.
Write marks cannot help, since the old host's marks predate the copy. A takeover beside frozen disks waited for the same reason: the disk was the only holder of the fence.

**Something has to wait.** Take a host H and a server B that reach only each other, and let B's machine reboot.

1. Nothing else has happened. H is the owner.
2. H was taken over, and every disk of B was then restored from a snapshot.

H and B hold the same bytes in both runs. If B serves in the first, it loses writes in the second. We chose the wait, and made it as rare as we could.

| Option | Verdict |
| --- | --- |
| The host asks etcd whenever a replica is on a new mount | Rejected on paper. Each restart of a server's daemon would need the control plane, and the old host may run an old release. |
| The host asks the other replica whether it is fenced | Rejected on paper. A degraded volume has none, as in the seed, and a takeover can fence it just afterwards. |
| The server asks a controller, and serves after a timeout | Rejected on paper. It is run 2 with a delay. |
| Fences on the server's system disk | A snapshot of the machine restores both. The model finds a stale read. |
| **Fences in a memory-backed directory; after a reboot, the server asks a controller** | A value can be lost, which the server notices, but an older one cannot return. |

The price: if the control plane is down and every in-sync server of a volume reboots, its guest waits for the control plane too. That guest has already waited for the reboot.
The simulator's 2 s check therefore counts a rebooted server as started only once a heartbeat has confirmed the replica.

The value is kept per replica, not per server. A rolled-back disk can bring back a replica that has since moved away, and a list of the server's volumes would omit it.
Each file names its own inode, so a copy of the directory counts as lost. After a restore of etcd, a controller confirms only verified volumes, and
a verification trusts a serving owner only beside a confirmed replica.

| Model with pending opens, a restart or reboot, and a rollback | Result |
| --- | --- |
| 1 and 2 changes of the set | Safe in 4,474,235 and 41,698,660 states |
| The fence is only on the disk, as before | Stale read |
| A rebooted server asks no controller | Stale read |
| A pending open reports only durable records | Stale read |

**Takeover beside frozen disks.** The server answers a progress poll with the whole reply of the open that waits. The record alone would not do: the frozen replica's write
sequence and intent bitmap are also the evidence that its peer was rolled back (`FrozenReplicaExposesARollbackOfItsPeer`).

**Wrong guess.** [The earlier entry](declared-loss.md) concluded that no safe rule exists, because a fence in memory is lost at a restart. It did not
separate a restart of the daemon, which must need no controller, from a reboot.
