# Drivers for OpenStack

**Problem.** Sidewinder had no driver for any orchestrator, and a cloud with 4,000 hosts does not type `volume attach`. A trial with Debian 12's Cinder 21.3.1 and Nova 26.2.2
showed that Cinder loads any driver class, but that Nova's connection types are a fixed table without NBD or vhost-user.

## How a volume reaches the guest

| Path in the trial | Nova | Online growth | Restart of the host daemon |
| --- | --- | --- | --- |
| A host block device, for which nbdfuse and a loop device stood in | unchanged | `ExtendVolumeNotSupported` | I/O errors |
| The NBD socket | one more module | "Cannot grow NBD nodes" | Two I/O errors, since libvirt 9.0 cannot reconnect |
| **vhost-user** | one more module | The guest grew, and Nova logged `VolumeNotFound` | A hot-plugged disk hung; the proxy has since fixed that |

**Only vhost-user runs under Nova.** The [kernel NBD device](kernel-nbd.md), for an unchanged Nova, ran only in a guest without OpenStack.

| How to extend Nova | Why not |
| --- | --- |
| Patch the table in Nova's file | Each upgrade of Nova undoes it |
| A `.pth` file that patches at import | It would run in every Python process of the machine |
| **A subclass of the libvirt driver below `nova.virt`** | Chosen. It takes one line of configuration, and its module may use Nova's privsep daemon, so the permit of a hot plug needs no sudo rule. |

The trial used Nova's `file_backed_memory` for shared guest memory. Nova refuses that together with memory overcommit or huge pages, so the subclass requests a memfd instead.
**Wrong guess:** that one overridden method would suffice. The first live migration failed with `Target memoryBacking source 'none' doesn't match`: Nova strips those elements from the destination's XML,
in a function that no subclass reaches. The driver replaces that function. It and `_get_guest_memory_backing_config` are private, so check both for each new release of Nova.

libvirt refuses a serial on a vhost-user disk, and Nova finds disks by it. That has two effects. The growth step is skipped, since the daemon has already told the guest.
And a migration does not rewrite the disk's XML, so `socket_directory` must be equal on all hosts. The guest gets its serial from the daemon, which is why `volume create --serial` exists.
With the longest name, a serial does not fit the 200 bytes of a replica label, so the limit became 256. Only explicit serials are stored there, so no existing label changes.

Read-only attachments, encryption and front-end QoS are refused with a message. Dropping them, as the trial did for other settings, would give a tenant less than it asked for without an error.

## Repeating a call

The API's `request_id` covers the retries of one call, but not a new call after a restart of `cinder-volume`.

| Option | Why not |
| --- | --- |
| Derive `request_id` from the volume's UUID | Cinder's scheduler deletes a failed volume and creates it again under the same UUID. The controller would refuse that for good as a delayed attempt. |
| Store the id in Cinder's database first | One more write per call, and it still needs a rule for attachments that Cinder has given up on |
| **Read the volume, and do what is missing** | Chosen. The driver has no state. |

An attach whose reply is lost can leave an owner that Cinder does not know. The next attach would then become a standby of nothing, and a deletion would fail. So both first remove attachments that Cinder has not recorded.
The first version forced that detach like any other. But a host that does not answer cannot report its clients, and Cinder has not asked for that detach, so it now fails instead.

Nova's evacuation detaches the dead host without a force flag. The trial forced it if the host was listed as down. The driver instead forces any detach that has been refused for 5 s.
Cinder has then already stated that the host no longer needs the volume, so forcing is always correct. The wait only spares a restarting daemon the cost: the next attach needs every in-sync replica.

## gRPC inside Cinder

Cinder runs on eventlet, and a gRPC call would block all of its green threads, so each call runs in a native thread. Two faults appeared only in tests:

| Fault | Found by | Fix |
| --- | --- | --- |
| After an outage of every controller, the driver did not reconnect within 60 s. A failed channel refuses calls at once, and apparently nothing else polls its reconnection. | The test of a start during an outage | A failed channel is dropped. |
| `cinder-volume` hung for good with `greenlet.error: cannot switch to a different thread`. A channel has a Python lock, which eventlet had made green, and two native threads met in it. | Tempest with four workers, after about 100 tests | One call at a time uses a channel. A test with 32 green threads hangs without that. |

The trial met neither, because it opened a channel for each call. The driver builds its message classes from a descriptor set, since generated modules would occupy the top-level name `proto`.

The first measurement met the target of 100 ms for [every one of 800 calls](../docs/openstack.md#duration-of-calls), so nothing was optimized.

Cinder's interface class does not list `create_export`, but its manager calls it. The driver passed the interface check and failed its first attach.

## Images

The base class needs a block device from os-brick. Cinder's own `fetch_to_raw` accepts an NBD URI as its target, so all of its checks of untrusted images still run. A test shows that the holes of an image overwrite older data.
An upload inspects its source as a file, so it goes through a sparse copy.

## The test cloud

The installation is kept, and each run works on an overlay in memory, so runs cannot affect each other. The services run as their own users, so the documented groups and privsep are tested too.
libvirt rounds guest memory to MiB, at which QEMU 7.2's emulation [can corrupt a migrating guest](live-migration.md), so a wrapper adds 8 KiB.

The evacuation leaves the old QEMU running behind a paused daemon. The new guest overwrites the blocks that the old one would write next, the daemon resumes, and the blocks must be unchanged.
The stage asserts no bound on waits, because it shares its cores with compilers. It prints the longest write and read, which was 0.54 to 0.62 s in the first runs, through a frozen server, a migration and two daemon restarts.

| Run from an empty root, on a busy machine | Installation | Tests | Result |
| --- | --- | --- | --- |
| Two cores | 3 min 15 s | 5 min 51 s | Passed |
| Three cores, shared with another run | 3 min 8 s | 6 min 47 s | Passed |
| Three cores with a busy loop on each, and the root on a disk | 7 min 10 s | 6 min 26 s | Passed |

Each took about 8 CPU minutes. Tempest passed 155 tests, and skipped 16 that need backups, encryption, a second backend or the adoption of existing volumes.

Run once, outside the stage, with verified writes and no error: the migration of a paused guest, a controller killed during each of two migrations, a migration to a host whose daemon is down, an aborted migration,
a retype of an attached volume, and a hard reboot. `cinder-volume` was also killed during an image copy, and the deletion removed the attachment that it left.
60 simultaneous detaches from a paused host were all fenced within 23 s.

Not run: AppArmor, KVM, huge pages, a real Neutron, and a cold migration, which needs SSH between the hosts.
