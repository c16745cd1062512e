# Spreading clones

A clone can start only on a disk that has its snapshot. So 60 clones of one image, on three servers, were all on the same two disks, and one freeze would have hit them all.
At the default `overcommit_ratio`, those two disks would also have refused further clones in an empty cluster. The goal: with 200 clones on 12 servers, no disk has over twice the mean,
the image is copied at most once per disk, and a clone still takes under a second.

## How a snapshot reaches another disk

| Option | Verdict |
| --- | --- |
| More replicas of the source volume | Rejected on paper. A layout has at most four, and they would get the head and every other snapshot. |
| A new copy operation between servers | Rejected on paper. Servers may not connect to each other, and it would need its own grants, pacing, resumption and orphan cleanup. |
| A hidden clone with one replica, and a rebuild for the second | Rejected on paper. Until the copy ends it is degraded, so it would raise `VOLUME_DEGRADED` and block `server ok-to-stop`. |
| **A hidden clone on two disks, one of whose replicas moves; then a snapshot of it** | Chosen. It is a healthy, ordinary volume throughout, and needs no new state: its name has the snapshot's id, and its layout shows its step. |

The replica that stays shares the image, and sends the copy. With as many copies in progress as there are disks with the snapshot, the disks went 2, 4, 8, 16, 24.
Because the name is in each replica's label, a restore of etcd recovers these volumes without further code.

The threshold is 25 clones, and the density eight replicas per disk. A disk of the target fleet holds about 17 replicas anyway, so fewer clones than that are no hot spot, and
a few test copies of a large database should not copy it at all.

## Bursts

Placing only *new* clones on the new disks does not meet the goal. 200 clones were created in 12 s, and with a 256 MiB image 138 of them were still on each source disk when the copies ended.
Making a creation wait for the copies would break the one second. So existing clones move too, to a replacement that is itself a clone of the target disk's copy.

That needed no change to the mirror at first: a resync compares hashes, and writes only what differs. But each move then *read* the whole image on both disks, within the 20%.
Now each replica stores the snapshot that it started from, and its reply to `GetAllocation` lists its changes since. If both name the same snapshot, the rest is skipped like unallocated space.
If either disk has lost that snapshot, or the ids differ, everything is compared, so a wrong choice of parent costs only time.

200 attached clones on 24 disks in memory, on three shared cores. The time runs from the first clone until no disk has over 33 replicas:

| Image | With full comparisons | Comparing only the changes |
| --- | --- | --- |
| 64 MiB | 85 s, of which moves of clones took 64 s; one run | 26, 28 and 30 s |
| 256 MiB | Not run. The moves grow with the image, so about 5 minutes. | 38, 39, 43 and 52 s |

The fullest disk ended with 25 replicas against a mean of 16.7, and every disk held the image once. A 2 GiB image on 24 disks did not fit in the machine's memory.
The moves of clones are now bound by the leader, which plans once a second and starts at most eight per disk.

Clones do not move while copies run. They would take the copies' bandwidth, and the early disks would get too many and have to pass them on.

On real processes, 63 clones under verified writes went through killed leaders and servers, freezes, moves of the source and restores of etcd while they spread. In five seeds,
every clone and snapshot had the right contents, every scrub was clean, and no write took over 0.7 s.

`bench/clone_spreading.py` later ran a full image of 2 GiB once, on 12 servers with one disk each in memory, and on four busy cores. Twice the mean was reached after 93 s. The fullest disk ended with 50 replicas against a mean of 33.3,
and with 101% of the image's space. Two Linux guests wrote through their clones' moves, and two more started on moved or newly placed clones. With one of the source's servers killed, all four verified every file with the image's own `md5sum`.
The guests load their kernel directly, and mount the clone.

## Beyond the overcommit limit

A clone may pass the limit of its disk if the cluster has room for it, counting the replicas that already wait for a move. The leader then moves it, to a disk with the snapshot if one has room.
At a ratio of 1 it is refused instead, because that setting promises that no disk can fill.

## Wrong guesses

- I expected the simulator's seeds that start with clones to cover the skip. It ran in 0 of 700, since they delete the source at once. A seeded scenario covers it instead.
- The first version of that scenario failed in 1 of 200 seeds, with and without the skip: its final check cut the power while a write was outstanding. It now waits for the writes.
  It then passed all 200, and fails if the changes or the origin's id are ignored.
- Every run raised `VOLUME_DEGRADED` for up to a second, and I suspected the inheriting replacements. It happens at the end of any move: etcd's set has dropped the old replica, and the owner's
  stored status does not have the new one yet. Short moves only made it frequent. The check now recognizes that state. The decisions that can cost data still count only what both confirm.

## An independent test

An independent model tester spread 30 clones over six servers under verified writes, discards and write-zeroes, with snapshots, reverts and resizes of the clones. The runs added kills, freezes,
flipped bits, lost writes, an old disk image, a restore of etcd, and deletions of the source or a copy volume, also with three replicas in quorum mode and with shared failure domains.
A run ends with a scrub of every clone, a comparison with the clients' record, and another one without a source server. The skip gave no wrong block.

**One flipped bit lost a sector of a snapshot**, in two of the first five runs with flips. It took no clone: any move did it if the replica that stayed had the damage. The old replica reconnects when it is
retired, which is when the backfill starts. The backfill found no other holder, stored the sector as unreadable, and the complete copy let the controller delete the only intact one.

| Fix | Verdict |
| --- | --- |
| Treat it as a read error, which counts as permanent after 60 s | Built. It fixed the move, but a rebuild still lost the sector if the old server returned after 80 s. |
| Report such sectors as damage, so that the old replica stays | Rejected on paper. The server would have to store that, and a sector that no replica has would keep a move from ending. |
| **Wait until every replica is reachable or declared lost**, as a revert does | Chosen. The volume's snapshots keep one copy fewer until then, and show the reason. |

## Open

- A clone of a volume has a hidden snapshot of its own, so such clones form no family. Cinder's image cache makes that kind.
- A rebuild or a drain still makes a replica independent, even on a disk that has the snapshot.
- When the source volume moves, its old disks keep the image for their clones, but can no longer start one.
