# Exporting snapshots and their changes

## Problem

A backup of a vhost-user guest paused it for the whole copy: 16 s for 2 GiB at 125 MiB/s. Every backup read everything. Snapshots removed the need to pause, but the only way to read one was a
writable clone, which counts at its full size against `overcommit_ratio` and says nothing about changes.

An export must keep the promises of a volume: verified reads, no wait over 2 s for a frozen server, and access only by grant. It must also survive restarts, moves and rebuilds.

## How to read

| Option | Result |
| --- | --- |
| The frames that a backfill uses to read a snapshot | Rejected without building. They need the stream of the volume's owner, so a second host would fence the guest, or need a grant for the whole volume. They have no hedging. |
| **A hidden clone, attached like any volume** | Chosen. Checksums, hedged reads, read repair, grants, state files, drains and rebuilds apply unchanged. No line of the mirror knows of exports. |

The clone differs from others in three ways. The host refuses writes. It counts against `overcommit_ratio` only with its bitmap, because a full disk is when one most needs a backup. Automatic moves skip it, because
such a move would copy the snapshot and free nothing.

## Where the changes live

The store computes changes as a path between two layers of one disk. The first plan was to let the clone's server answer from the source's layers. That fails the requirements: once the source's replica has moved away,
its layers are merged, and once the clone's replica has moved, it has no ancestors. A drain does both.

| Option | Result |
| --- | --- |
| Ask the clone's server on each query | Lost by any move, as above. It also needs a new frame, with its own hedging and access rule. |
| Ask the source's servers through a controller on each query | A backup would need the control plane throughout. |
| Keep the list in etcd or the state file | Both are small. A coarser list misses the factor of 4. |
| **Write a bitmap into the clone, behind the snapshot's data** | Chosen. It is mirrored, verified, moved and rebuilt like data, and the export depends on neither snapshot afterwards. |

The controller asks each server that has both snapshots for a page of 8 GiB, intersects the lists, and sends the result to the host, which writes it through the mirror. Each list has every change, so the intersection has too,
and it removes what a backfill has added. The host never gets a grant for the source.

A set bit means *unchanged*. The socket listens before the bitmap is complete, and a crash can tear a page. With this polarity both only list too much, so no commit marker or checksum is needed, and a repeated command simply writes
the pages again. It costs 32 MiB of writes per TiB even if nothing has changed.

The bitmap first had a bit per 16 KiB, on the wrong belief that no store has smaller units. A disk of 1 TiB has units of 4 KiB, so that would have quadrupled the reads there.

QEMU sends one block status query for each extent, and `qemu-img convert` walks the map twice. A block of the bitmap for each query would be 16 KiB for each changed run of 4 KiB. So the host caches the pages. A new connection drops them, since they may have been incomplete.

## How stock tools use it

`qemu-img` 7.2 cannot copy by a dirty bitmap without its unstable option `x-dirty-bitmap`, and a loop of `qemu-io` over the output of `nbdinfo` starts a process for each range. But `convert -B` leaves a range to the backing file if it is neither data nor zero.
So the socket has a second export name, `changes`, in whose `base:allocation` unchanged ranges are holes without the zero flag. The NBD specification allows a hole to have any contents, and reads return the snapshot's, so a client that ignores the map is still right.

## Results

The servers' read counters during `qemu-img convert -B`, for a volume of 50 GiB whose first 256 MiB have data. Disks in memory, two shared cores, one run each. Every image compared equal to its snapshot.

| Changes | Disk | Read per changed byte, with the last page cached | With up to 64 pages cached |
| --- | --- | --- | --- |
| 1,300 scattered writes of 4 KiB | 1 TiB | 2.2 | 1.3 |
| | 4.1 TiB | 5.1 | **4.2** |
| 200 scattered writes of 64 KiB | Either | 1.5 | 1.1 |

The target is 4. The worst case misses it: units of 16 KiB give 3.9, and the bitmap adds 1.6 MiB. Finer changes would need the block markers of each unit, which are on the disk.
A later run read 4.16 times the changes for those writes, and on the same disks 1.34 times for scattered writes of 16 KiB, and 1.15 for 64 KiB. [The speed of backups](interface-timing.md) has its own page.

`snapshot export --since` takes 0.1 s for that volume, and 1.1 s for an empty one of 2 TiB. Just after a freeze it took 4.2 s, the timeout for creating a replica. It now gives up a server after 1.5 s if another has answered, and takes 1.6 s.

## Independent test

An independent model tester compared the dirty bitmap and the result of `qemu-img convert -B` with a model of the volume, and found no omitted change. `test_incremental_backups.py` keeps the fixed histories.
Six random ones of 30 s mixed kills, rebuilds, moves, reverts, resizes and deletions. A map of 15,000 scattered changes was right too, and so were 25 groups that were cut between handovers.

It found that `volume create --from-volume` accepted an export volume. That clone was 1 MiB larger than the snapshot, and ended with the bitmap. It is now refused, like `volume resize`.

## Open

- An export that starts with one replica is rebuilt like any volume, which copies the snapshot even for a short backup.
- A restore of etcd takes the export's source from the host. If the host has lost it too, the volume is recovered without one and serves nothing. The leader deletes it if it is detached. An attached one waits for `snapshot unexport` or the next `snapshot export`.
- The simulator has no exports.
