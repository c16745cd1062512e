# Servers remember damage

## Problem

A server reported only the damage that its store had found by itself. What a read found, and the poison that a resync or backfill stored, was known to one host until it restarted, and only for the head.
So a copy with unreadable sectors counted as intact, and the controller deleted the replica that still had them. One unreadable sector also switched off the controller's use of all reports of damage,
since it could not tell new damage from that sector.

## Decision

`replica/damage_tracker.h` keeps, for each head and snapshot, the ranges that are damaged and those that are unverified.

- A damaged read makes its range unverified in the replica's other layers, and in those of the replicas that it was cloned from. A seal, a fill and a clone inherit the ranges of their parent.
- The server reads the unverified ranges itself, within the background limit, so the result is exact for each snapshot. It reads a range with a read error again after 1 s, and backs off to 60 s.
- A layer keeps at most 2,048 ranges of each kind, and a replica 32,768. Further damage is widened and stays unverified. The first version had no limit, and a host could stall a disk with scattered poison.
- The replica's metadata stores a cover of at most 24 ranges, which a mount treats as unverified.
- The report has one digest for each damaged head and snapshot. Equal digests mean that no replica can repair the other, so shared damage blocks no stop and no move.

## Options and failures

| Option | Result |
| --- | --- |
| The host marks the snapshots after a guest's read | Not built: a host forgets at its restart, and a clone's host cannot reach the source's other copy |
| A flag in etcd that a scrub clears | Not built: a restart before the next heartbeat loses it, and one sector costs a scrub of every snapshot |
| A backfill reads its base for poison | Not built: it reads the whole snapshot, and misses the other sources of damage |
| A copy with any damage never counts | Not built: one sector that every copy lacks would block each stop and drain permanently |
| One digest for all snapshots of a replica | Built first. 2 of 1,000 snapshot seeds (901, 942) never finished a move: later snapshots share the damaged sector, and the retired replica lacks them |
| One digest for each snapshot | Chosen. A disk reports at most 1,024, and further replicas count as damaged in every snapshot |

A server before 3.1.0 reports no digests. `ok-to-stop` for such a server ignores its peers' known damage, as 3.0.0 did, since the upgrade could otherwise never proceed.

## Cost and limits

Each newly found range costs one metadata write and one read per snapshot, and its repair one more write. Without damage, a request costs three branches.
`ReplicaMetadata.damaged_runs`, `DiskReport.damage_summaries` and `tracks_damage` are new, and earlier releases ignore them.
Poison that an earlier release has stored is unknown until a read or a scrub finds it.
