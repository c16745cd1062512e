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
