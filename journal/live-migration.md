# Live migration

## Problem

QEMU opens and reads the disk on the destination while the source still writes. A mirror has one writer, and opening a
replica fences the previous one.

## Options

| Option | Assessment |
| --- | --- |
| The orchestrator detaches and attaches while the VM is paused | Not built. It needs a hook in every orchestrator, and the destination's first reads would block. |
| The destination reads the replicas directly | Not built. It cannot know that the source has just ejected one. |
| The destination forwards all I/O until told otherwise | Not built. Forwarded writes need their own fencing and ordering, and the guest depends on two hosts. |
| The destination forwards reads, and its first write starts a handover | Chosen. A handover is an ordinary detach and attach, so membership has no new rule. |

A write that includes a handover took a median of 54 ms and at most 64 ms (`bench/host_daemon.py`, 10 handovers,
memory-backed disks, load average above 100 on 32 cores). An earlier run, with slower TLS handshakes, gave 104 and
129 ms. The costs: that write needs the control plane, and a degraded volume loses its exact dirty map.

## Failures

**A held write outlived its guest.** With the controller paused, the destination's write waits. If that QEMU exits and the
source resumes, a later handover applied the old write on top of the source's newer one. The simulator found the same
defect for a write queued in a mirror that had no grant yet. Every queue above the mirror is now cancelled once no guest is
connected. `test_held_write_of_failed_destination_never_lands` failed before that change.

**A guest kernel crashed after a migration.** The cause was QEMU 7.2's software emulation. A first control experiment, 70
migrations on a plain file without Sidewinder, showed nothing. Comparing the RAM of both sides after each migration did:

| Guest memory | Migrations after which RAM differed |
| --- | --- |
| 256 MiB | 3 of 55; two of those guests crashed |
| 256 MiB + 8 KiB | 0 of 55 |

That sample alone is weak. It agrees with the source: `cpu_physical_memory_sync_dirty_bitmap` has a fast path for
multiples of 64 pages, which clears dirty bits without resetting the emulated TLB. The test guest has the second size.
