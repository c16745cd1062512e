# Migrating a vhost-user guest without a daemon

## Problem

QEMU completes a migration even if the source's back end is disconnected, and does not transfer the in-flight region. The destination
then resumed at the used index of the available ring. Requests complete out of order, so that repeats completed requests, whose
descriptors the guest has freed, and skips unfinished ones. With a Linux guest, commit 4ed11a3 stopped the queue with
`guest_address=0xac237294ae3d51d8 is outside guest memory`. A freed descriptor that still parses would be a wrong write.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Complete in order | Every read would wait behind a write that waits for an ejection. |
| Derive the set from both rings | Ambiguous: they keep only `queue_size` entries, and a slow request outlives its entry. |
| Stop a queue that has requests and a new region | An ordinary migration looks the same. |
| QEMU's `inflight-migration` property | It is in QEMU's development tree, and Debian 12's guests need a fix too. |
| Reorder the available ring | Virtio gives that ring to the driver, and a swap is not atomic. |
| Record the requests in the used ring, after the used index | Chosen. The device owns these elements, there is one for each request, and they migrate with the guest. |

A completion overwrites the first record, so it takes several stores. The first design had no commit flag: a kill between the
length and the index then lost the record of a lone request. `VRING_USED_F_NO_NOTIFY` now marks that interval, and one 32-bit store
clears it and advances the index. Virtio asks a device with event indexes to leave the flag at 0, but also requires the driver to ignore
it. Without event indexes the queue is polled after each batch. A unit test recovers after every store, including those of a recovery.

The in-flight region stays. It holds the requests of an older daemon during an upgrade, and their original order.

`sidewinder-vhost-driver --working-set=4M --seconds=3`, alternately, on a shared machine, shows no cost above the noise:

| Build | IOPS |
| --- | --- |
| 4ed11a3 | 105,093; 101,522; 101,013 |
| With the record, among other changes | 99,182; 100,186; 104,556 |

## The second fault

QEMU's source shows that it starts the device after a reconnect even if the VM is stopped. So the source QEMU of the completed migration
replayed its copy of the requests, took the volume back, and replaced a newer block with an older one. The integration test reads
`old` instead of `new` without the fix.

A back end cannot ask whether the VM runs, but a stopped VM adds no request. So on a standby, a reconnected queue waits until the
available index advances or the host becomes the owner. The cost: if a destination's daemon restarts before the handover, a guest that
adds no request waits for the migration's final `volume detach --host`. A handover also flushes the rate limiter now, because
a throttled write of the source had the same effect.
