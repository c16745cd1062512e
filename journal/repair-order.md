# Which repair goes first, and from which source

## Problem

An independent model tester measured two cases on real processes, with disks on tmpfs.

- A volume on one copy was rebuilt onto a disk of 50 MiB/s that also received four moves of healthy volumes, 80 MiB each. It finished last, after
  43.8 s, against 9.2 s alone. `ResyncAdmission` ranked by size and age only.
- A drain of a server of 50 MiB/s, whose 8 volumes had their other replicas on 8 servers of 400 MiB/s, took 52.3 s if the server came first in the
  layouts and 5.6 s if it came second. `BlockCopier` read from the first in-sync slot.

## The order

The host knows best how many copies a volume has, so its admission request states the number of readable replicas. It is a count and not a flag,
so that it also orders volumes with more replicas. The options after that:

| Option | Result |
| --- | --- |
| Rank the waiting resyncs only | Rejected on paper: two admitted moves of 500 GB would still hold the disk for three hours. |
| Admit the last copy beside them | The same: it gets a third of the disk's budget, 27 s in this case. |
| The server holds back the requests of a move | A guest write waits for an overlapping copy that is queued at the server, so it would wait for the whole rebuild. The host's watchdog would also report the move as stuck, and have its target replaced. |
| **The host renews the admission of a move every 250 ms, and stops if it has none for 500 ms** | 9.8 s against 9.2 s alone. |

A refused renewal is an ordinary wait for admission, which the watchdog already excuses. The protocol needed no new frame, and a server of 2.0.1 answers
each renewal at once. A volume on one copy cannot be preempted and renews nothing, so a resync storm sends no additional message. A waiting move whose
volume loses a copy withdraws its request and sends another.

**Limit.** Only the target's disk orders copies. A source's disk, and a server's total budget, still serve their streams in turn, so a last copy
gets half of a source disk that also feeds one move. An admission at the source too would let two resyncs each hold what the other waits for.

## The source

A retiring replica goes last: its disk is being emptied because it is worn, full or busy, or its whole server is. The drain now reads 0 of its
480 MiB from the drained server, and takes 3.1 to 5.1 s in either layout.

The old fallback was a count of failures modulo the number of sources. One failed read would have sent the rest of a drain to the retiring replica. Each
source now has the time of its last failure, which counts against it for 20 s.
