# Guards that refuse when they cannot check

## Problem

Independent model testers showed eleven ways past the guards of [client-fencing.md](client-fencing.md) and [kernel-nbd.md](kernel-nbd.md). Most took "unknown" for "no": a timeout for an unmounted
device, an absent VM or a silent peer for no VM. A reconnect skipped the checks altogether.

## The users of a block device

| Option | Verdict |
| --- | --- |
| Read `/proc/PID/mountinfo` of every process | Misses a lazy unmount, and a namespace without a process. |
| **Open the device with `O_EXCL`** | Chosen. The kernel refuses that for any mount or holder of the device or a partition. An open can wait for I/O, so a child process does it, and 3 s without a result refuse the detach. |
| Find a QEMU by its image lock | The lock belongs to one inode, and libvirt gives each QEMU a `/dev` of its own. |
| **Search `/proc/PID/fd` for writers** | Chosen. It needs `CAP_SYS_PTRACE`, beside capabilities that are equivalent to root already. |
| Refuse for a writer at a migration's end too | The manual detaches the source while its QEMU runs, and a destination in order to cancel its writes. |
| **Write the dirty pages back** | Chosen, since a reader keeps those of an exited writer dirty. A standby does not, because its write would take the volume. |

A silent standby may have the guest, which need not have written yet. Always requiring `--force` would break the documented end of a failed migration, whose destination is often down.
So `--host STANDBY` passes if the owner confirms a client and the standby has no device.

## A second VM

| Option | Verdict |
| --- | --- |
| Admit it, and refuse the first VM's reconnect | No data is overwritten, but a mistake costs the healthy VM its disk after every restart of the daemon. |
| **Refuse it while the first VM's process runs** | Chosen, as an image lock does. A detach and an attach lift it, and the first VM's reconnect is then refused. |
| Refuse for a silent peer only on the standby | After a migration without a write, the guest is on the standby, and the mistake on the owner. |
| **Refuse on either host, after three exchanges** | Chosen. A single exchange of 700 ms would refuse VMs on a busy machine. |
| Admit any QEMU with `-incoming` beside the peer's VM | That was the bug. It existed for destinations that name the socket through a link, so links are now resolved. |

The cost is availability: a successor of an absent VM starts only after that has exited, or after a detach.

## Clients that are not QEMU

| Option | Verdict |
| --- | --- |
| Count `qemu-storage-daemon` and other hypervisors as VMs | They have no `-incoming`, so their migrations would be refused, and so would a backup beside a VM. |
| Any new writer revokes every absent tool | A program that reconnects after a restart would be refused until it exits, against the promise that tools share a volume. |
| Refuse to start in another PID namespace | Guests would stop in the upgrade, and a container that also holds its clients is harmless. |
| Keep a pidfd of each hidden client | It is lost in the restart that makes the client absent. |
| **A write revokes the hidden or replaying clients that were absent at the writer's first connection** | Chosen. Clients that were connected together keep sharing. |

## An undone migration

The rules were coarser than their histories. One reconnect or arrival by migration disqualified a busy source for life, which describes most VMs of a fleet. The registry now stores which VM
connected last, and the state file whether a VM precedes the migration. And a VM without `-incoming` is now admitted only while neither host has one, so it precedes every VM of the peer.

`client_fencing_model_test` has these rules, and finds no violation in 5.8 million states. Its first counterexample was a fault of the model, a migration from a
killed VM. Its VMs write only while they are the live one, so it cannot show the harm of a second VM. It omits the revocation of replaying tools, and the refusals of reconnects, which only remove steps.

Two ways to close the rest were rejected. Letting the destination's first write wait for the source's exit or for `volume handover` hangs every migration that follows the manual. Sampling the CPU time of the
source's threads shows nothing for a halted guest.

## Histories that no node can tell apart

A is the VM on the owner, B an incoming VM on the standby, and W a write of B.

| What the nodes see | One history | The other |
| --- | --- | --- |
| A writes S, and then W arrives, as B's first write or the first that A's host can learn of. | A writes S, the migration completes, and B writes. W must run. | The migration completes, B queues W and gets SIGTERM, and A resumes and writes S. W must not run. NBD does not date a request, and `/proc` shows no pending exit. |
| The same within one host, whose daemon is down until both have queued their writes. | S precedes the migration's end. | S follows the resume. |
| A is incoming too, connected in this migration, and has never written or is busy without contact. Both write. | A is B's source, and has resumed. B must be revoked. | B is A's source, and has resumed. A must be revoked. |
| A later VM C has connected on A's host, and has never written. B writes, and then A, for the first time or without a pause. | C was a cancelled destination. A is B's source, and has resumed. | A was terminated and empties its queue. C was restored from a save and is B's source, so B is live. |
| A stalled standby later reads a final write F. The owner has written S to that range. | S, then F: F should run. | F, then S: F must not run. A Unix stream socket has no timestamps. |
| A vhost-user VM arrives from a host without contact, with no mark in its rings. | The proxy cleared the mark and replied, and QEMU read the dirty log. | The proxy cleared the mark and died with the daemon, and QEMU discarded the log. [vhost-user-proxy.md](vhost-user-proxy.md) shows why the other order fails. Refusing both would refuse every restore on another host. |
| Process P is connected, or is an ordinary tool that reconnects. Q connects and writes, and then P writes. | Two tools share the volume. P's write must run. | P got SIGTERM and empties its queue, and Q is its successor. A handled signal leaves no trace, and for a hidden process not even the name is known. |
| A QEMU without a record, whose command line does not name the socket, connects over NBD after an upgrade from before 2.0.1. | It hot-plugs the disk. | It had hot-plugged it, was replaced, and reconnects. |

## Open bugs

| Bug | What was examined |
| --- | --- |
| [Clients without an identity](bugs/migration/replaced-tool-overwrites-successor.md) | Admitting one writing connection at a time would break `nbdcopy` and migrations within the host, and still fail once the successor has exited. |
| [A resize fails requests](bugs/front-ends/resize-fails-limited-device.md) | A partition or a device mapper above an oversized device would grow without the driver, but the manual promises `/dev/nbdN` with its own partitions. Freezing the queue through sysfs first leaves a race between that thaw and the driver's freeze. A relay process remains the only known fix. |
| A final write after the peer's restart | A bitmap of written regions, or a stored list of the held ranges that are still untouched, would only narrow it. The whole log takes 6 MiB of `/run` per migrating volume, and a store per write. A downgraded daemon would keep any of them while it writes, and an acknowledged write would then be at risk for an unacknowledged one. None was built. |
| A vhost-user VM without a proxy | The faults are QEMU's and libvirt's, once the connection has ended. Only the 2.0.1 daemon could keep it open at its upgrade. |
