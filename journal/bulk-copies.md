# Moves and imports at the disk's speed

**Problem.** With the background limit raised, a move reached 0.57 of the raw disk, and an import 0.56. The target was 0.75 for both, with nothing changed at the default limit.
`bench/bulk_copy.py` measures both beside fio.

## Two limits on a move

The known one was the window: 1 MiB between a copy's read and the end of its write. It had been taken for the protocol's background credit, which is really 4 MiB per connection.
So 8 MiB need no new protocol.

The first measurement found another. On tmpfs a window of 4 MiB gained nothing: 557 against 611 MiB/s. Without [the limit on the host's link](host-link-limit.md), even 1 MiB gave 1,464.
That limit counts the time from a reply's header to its end, which on a fast link is the time of the host's own decryption and sending. It therefore held the host's thread to a third of a core.

| Option | Why not |
| --- | --- |
| A window of 8 MiB always | Copies then queue at the server's limiter. At 2 MiB/s an overlapping guest write waits 2 s on the target, and guests' p99 [depends on the window](resync-latency.md). |
| Count as link time only the time in which the host's thread waits | A thread that is 64% busy at the speed of a 10 Gbit/s link would take 93% of that link. |
| Skip the replies that were already in the socket | The same fault for a link between one and two times as fast as the thread. |
| **Loosen both only above a `background_fraction` of 0.5, and keep the window's queue under 20 ms** | Kept. Below that fraction, neither was the limit that the operator asked to raise. |

The target's server states its fraction when it admits the resync. An older server states none, and so gets the old behavior.

A larger window can exceed the target's credit. Such a copy used to be dropped, and read again in a later pass. It now waits on the host with its capture of guest writes, and is sent when an earlier copy ends.

An independent model tester let the link collapse from 2,000 to 1 MiB/s at a fraction of 1. The copies in flight then held a guest for 4.1 s, or got the source ejected; at the default, and in 2.0.1, it waited 1.0-1.1 s.
Limiting the unanswered reads to 1.75 MiB gave 2.5 s. A smaller limit would undo the window's gain on disks of 2 ms, so none was kept, and this is a known issue.

## Results

`bench/bulk_copy.py --sparse --data-mib 640` on an idle virtual machine with 32 cores and one ext4 disk. Medians (ranges) of three alternating runs.
The raw disk copied 751 MiB/s (680-1,002) between two files, and wrote 632 (583-859) to each of two.

| Build | Move, MiB/s | Share of raw | Import with nbdcopy, share | With qemu-img |
| --- | --- | --- | --- | --- |
| 2.0.1, which has no limit on the link | 362 (359-415) | 0.50 (0.42-0.53) | 0.70 (0.44-0.70) | 0.47 (0.33-0.54) |
| Only the link's limit loosened | 346 (343-347) | 0.43 (0.37-0.44) | 0.70 (0.62-0.70) | 0.47 (0.45-0.51) |
| **The window too** | 511 (503-623) | 0.71 (0.70-0.83) | 0.65 (0.65-0.75) | 0.47 (0.45-0.47) |

Two series on another such machine ran out of time, and left one sample each: 187 MiB/s with neither change, on sparse files, and 224 with only the window, on written ones.
So the link's limit had halved a move since 2.0.1 on that CPU. At lower fractions, that was [fixed later](host-link-limit.md#only-replies-that-the-thread-waits-for).
On a busy machine with three cores, a move had 0.60 (0.53-0.75) against 0.55 (0.29-0.61) for 2.0.1.

**Both targets are missed, the move's narrowly.** Nothing was changed for imports, whose differences above are noise.

| Operation | The host's CPU time per GiB | Share of one core | Share of raw at a whole core |
| --- | --- | --- | --- |
| Move | 1.47 s | 0.73 | 0.93 |
| Import with nbdcopy | 1.99 s | 0.82 | 0.81 |

One thread serves a volume, and for an import it encrypts and sends each byte twice. In its profile, copies in user space have 16%, AES 12%, and the kernel most of the rest.
Encrypting without the copy into the record would save at most 11%, and was not built. By default `qemu-img convert` keeps its writes in order, which is the likely cause of its lower share; `-W` was not measured.

The benchmark sets `disk_bandwidth`. Without it, the [bandwidth check](host-link-limit.md#a-disk-of-unknown-bandwidth) still understates the disk, and so limits a move at any fraction.
