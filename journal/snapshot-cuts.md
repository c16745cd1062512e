# Cutting, backfilling and reverting snapshots

The store can seal a replica's contents as a [layer](snapshot-layers.md). This entry is about the mirror and the server above it: two or
three disks must seal the same contents while guests write, and a replica that missed a snapshot must get it later.
The [controller's part](snapshot-records.md) is separate.

## The cut

| Option | Why not |
| --- | --- |
| Hold new writes, drain the old ones, then seal | A guest would wait for the slowest replica twice, and for a frozen one until its ejection. |
| Make the seal a pending write, with resends and retries | A retry lands after later writes, so the seal would need their old data. A failed seal would also eject a replica. |
| **Send it once, in write order, and confirm afterwards** | Chosen. A copy that is in any doubt is deleted, and backfilled like one that was never cut. |

The owner waits until no block is unreconciled, and sends `Seal` to each in-sync replica without a failed write. It confirms a copy if the seal succeeded,
the stream has had no failed write since, and all earlier writes have completed. The reply waits 1 s for further copies after the first.
`Seal` uses the credits of writes and the sequence of the next write, so the stall rules needed no change.

On real processes with disks in memory, on a machine with a load average above 100, a client wrote 4 KiB at a time while a command ran. This is
the longest write per command, as the median of 8 commands, in three alternating rounds:

| Command | Round 1 | Round 2 | Round 3 | Worst of 24 |
| --- | --- | --- | --- | --- |
| `snapshot list` | 6.2 ms | 6.9 ms | 6.6 ms | 10.7 ms |
| `snapshot create` | 7.5 ms | 7.3 ms | 7.0 ms | 11.9 ms |

So a cut adds 0.4 to 1.3 ms there. It has not been measured on a real disk.

## Frames

The first plan had separate frames to read and write a snapshot. The cost, credit, fairness and background limit of a request all follow from its type, in about
ten places. A flag on `Read`, `Hash`, `Write` and `WriteZeroes` needed four exceptions instead: write order, write-back announcements, the head's damage map, and unflushed ranges.

A stream names only snapshot ids, never another replica, so a clone's owner cannot read its source's later snapshots. A host cannot delete or overwrite a complete copy.

## Which snapshots exist

The owner could have taken a list from etcd. After a restore of etcd that list is too short, and a move would then drop the rest. So the owner copies every confirmed snapshot
that any replica lists, and the layout carries only the deleted ids.

Heartbeats have the XOR of each replica's snapshot ids, in about 20 bytes per replica. Full lists would take about 300 KB for a server with 4,000 copies.

The mirror retires a replaced replica as before, and the controller keeps it in the layout as a source. The alternative, to keep it in sync until the backfill ends,
would have made membership depend on snapshots.

## Backfill

A rebuilt replica has one layer, and shares no snapshot with its source. Filling the first snapshot from zeroes would store the volume twice. So the owner cuts a temporary *base* on both,
fills the nearest snapshot from it, and each further one from its neighbor. Nearness is the difference of write sequences. In the scenario with three snapshots,
the new disk needs under 1.25 times the space of the old one. The backfill starts from zeroes only if the source is stale, or three bases fail, as on a disk that is over 85% full.

A backfill takes a resync admission, stores its offset every 2 s, and reads damaged sectors from another copy.

In the simulator, 400 volumes with 10 snapshots each shared one server of eight disks, and each volume created and deleted a snapshot every 500 ms. That server froze for 4 s.
All 400 ejections named it, the longest request took 891 ms, and no second exceeded the 20%. About 41 s after the last snapshot, every copy was complete. This was before the
[new fair queue](overload-redesign.md); the unit test runs the same with 40 volumes.

## Revert

Making the snapshot the parent of a new head would take no time, but replicas would have to switch together, across crashes and with some of them absent. Ordinary writes
of the changed ranges need no new state, and resync and reconciliation cover them. Their reads are background traffic, which paces them. A crash repeats the whole copy.

## What the simulator found

With `--snapshots`, each confirmed copy is mounted from its disk's durable contents and must equal one atomic read of the volume. Five planted bugs are all caught, four by seeds
below 100 and one only by a scenario.

| Finding | Rate | Fix |
| --- | --- | --- |
| An idle volume never left a frozen disk. The list that the owner requests every 10 s counted as activity, so the stream's 15 s timeout never came. | 13 of 1,500 seeds | Lists do not count. |
| The 20% was exceeded by up to 7% of it, on disks of 8 MiB/s. A read of 128 KiB became seven device reads of 312 KiB in all, and the limiter charged that only afterwards. | 14 of 1,500 | On a disk with layers, each operation reserves three more times its size, and gets back what it did not use. That is no strict bound for deep stacks, and it can halve the pace of such a slow disk. |
| A confirmed snapshot contained a write that a host crash then removed from the volume. Confirmation had waited only for that replica's answers. | 1 of 2,500 | It waits for the guest's acknowledgements, which is also simpler. |
| **A snapshot was lost.** Its confirmation and then its cleanup both failed on a failing disk, and the store retried both. Between the two, a repeated request found the copy and returned it. | 1 of 3,000 | A copy whose deletion has failed is never listed as complete. |
| A backfill waited a minute for each sector that no copy could read. | 1 of 3,000 | It waits once. |
| A read-only device refused a snapshot permanently, since its error has the code of a failed precondition. | Seen in a trace | Only the store's check before the seal is a refusal. |
| A merge crashed in the sanitizer build: the store and the mirror each defined a `SectorSet`. | First seed | Renamed. |

Review found two more. One unanswered deletion on a frozen disk blocked the backfills of all other replicas. And the last copy of a snapshot could not leave a read-only disk, since only
in-sync replicas were opened without storing the fence.

## Wrong guesses

- I expected a server to list the damage that a scrub's reads meet. It lists only what its own merges and write-backs meet, so the owner records the rest. It then repairs that range in every snapshot of the replica,
  because a backfilled tree has another shape than its source, and the owner cannot tell which snapshots share the sector.
- I expected a clone to need nothing in the mirror. But a replica without intent or base marks counted as empty, and a second replica got none of its inherited data. The tests of the controller found that.
  Two fifths of the seeds now start with clones.
- I gave the final backfill of a seed a fixed 180 s. Zeroed ranges count toward the 20% like data, so 260 MB on the slowest disks took longer while making steady progress. The check now fails after 120 s without progress, or 900 s in all.

## Open

- Damage that a guest's read finds in inherited data is repaired in the head. The snapshot keeps it until a scrub, backfill or merge reads it.
- A scrub counts the bytes in which intact copies of a snapshot differ, and cannot repair them.
- A backfilled chain has one more ancestor than its source, so a volume needs fewer than 256 snapshots.
- Exports and snapshots of several volumes are not built.
