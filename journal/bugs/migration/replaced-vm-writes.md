# A replaced VM wrote again when the volume returned to its host

**Found by** the project's own documents, and reproduced by an independent model tester of live migration.

**Symptom.** After a takeover and a later attach to the old host, the old VM reconnected, and its write replaced newer data.

**Cause.** A host admitted every client.

**Fix.** A host records its client processes with the assignment's sequence, and refuses those from before `min_client_sequence`, which the controller raises when the volume has been another host's. An older release keeps no such record, so the first start after it records each process whose command line names one of the host's sockets.

That missed hot-plugged disks. A vhost-user reconnect is recognizable, since QEMU starts the device without reading its configuration. A process that does so without a record was served by an older release, and is refused if the volume has been another host's since the upgrade. For a volume that was detached then, the process's start counts instead (the cases "other path" of `test_vm_that_was_replaced_before_the_upgrade_cannot_write`).

**Still open.** A hot-plugged NBD disk (the case "other path, nbd"). QEMU reconnects only when it has a request, with the same bytes as for a new hot-plug by a VM of the same age, and the older daemon left no trace of it. Refusing every process from before the upgrade would refuse those hot-plugs, and every long-running client. For the same reason, a VM that was started with the disk and unplugged it before the upgrade is refused when the volume returns (`test_disk_that_was_unplugged_before_the_upgrade_can_return`). The host sees the same process, command line and messages as in the case "state file" with NBD, so admitting it would admit a replaced VM.

The two histories: a QEMU starts without the disk, a takeover moves the volume away, the host is upgraded, and the volume returns. In one, the disk was plugged in before the
takeover, and QEMU now reconnects for a request. In the other, it is plugged in now, and the guest sends that request. The process, its command line, the host's files and the
bytes on the socket are equal. The delay before the first request usually differs, but QEMU also reads at once to probe a new disk's format, so a rule on it would be a guess.

**Test.** `tests/integration/migration/test_old_client_writes.py`: `test_replaced_vm_cannot_write_after_volume_returns`, `test_vm_continues_after_detach_and_attach_to_its_host`.
