# The failing seeds before release 3.0.0

**Found by** `sidewinder-simulate --seed 5200000000 --count 176000` and `--seed 5300000000 --count 24000 --snapshots`, on 02a17623 with the change of 789e4603.
12 and 15 seeds failed. None read wrong data or destroyed a last copy. Seeds shift with other changes, so the tests below are scripted.

| Seeds | Symptom | Cause | Outcome |
| --- | --- | --- | --- |
| 5300006952 | A snapshot has no copy in the layout | See below | Open |
| 5300006142 | An unconfirmed snapshot stays for ever | See below | Fixed |
| 5200011068, 5300003943, 5200095546 | A wait over 2 s | The server's lag was 260-360 ms, and a write's deadline grows by eight times that. In the first two it came from pauses, and the write hung. | Open, `DISABLED_HungWriteAfterTwoPausesIsEjectedInTime` |
| 5200001829, 5300003528 | The same | Both disks were overloaded, and one recovered. The allowance for a shared queue, eight times 525-925 ms, stayed for 2 s more. | Open |
| 5200019586, 5200124513 | The same | The survivor's peak write latency still held an earlier wait, of 7.8 and 1.8 s. A suspect must take three times as long. | Open |
| 5200084607, 5200126715 | The same | The suspect reported a queue, which postponed the deadline beside idle peers. | Open |
| 5200093275 | The same | One of two survivors crashed during an ejection. | Open |
| 5300009750 | The same | Reads queued on the only in-sync disk during a burst. Not traced further. | Open |
| 5200111075, 5200160075 | A false ejection | An attach dropped a server that had not answered its open in 1.05-1.15 s, after a congestion of the network. That fits the known issue of slow handshakes; the packets were not traced. | Open |
| 5200166623 | A replica has more damage after the last mount | Its corrupt disk had several wrong sectors per block. Sector checksums from the log had located them, and the last mount had only the blocks' entries. The peer has the other sectors. | The documented limit that two wrong sectors damage their block. The check does not allow for it, and is unchanged. |
| Ten with `--snapshots`, such as 5300000059 | An idle volume stays on a failed disk | That disk had the only copy of a snapshot, or possibly of a sector that the others cannot read. The volume had all its other replicas, and keeping this one is intended. | The check was wrong. After its timeout it now accepts a kept replica that has the last intact copy, or beside which a backfill fails in a run with a corrupt disk. |
| 5200147096 | An attach waits | The simulated operator kept declaring a stale replica's server lost, and never the server that the attach named. | The operator now takes members first. |

A second run at b9f5d949 took 40,000 seeds from 5210000000, and 24,000 from 5310000000 with `--snapshots`. 4 and 9 failed.

| Seeds | Symptom | Cause |
| --- | --- | --- |
| Nine | A wait over 2 s | Eight show one of the allowances above; 5310019029 is not diagnosed. The first run's rates predict about five, which does not prove a regression. |
| 5310015006, 5310017090 | Background traffic of 20.1% and 20.2% | A merge on a disk of 8 MiB/s read more than it had reserved. Fixed; see below. |
| 5310003575, 5310004553 | An idle volume stays on a failed disk | Intended too: that disk could not be listed while two snapshots had no known holder, or a peer's copies were damaged. The check still reports these. |

All 60 planted bugs were caught. One had twice seemed caught by a seed that fails without it too, so `planted_bugs.py` now skips such seeds, and the next one exposes that bug.

## A failed seal stayed as an unconfirmed snapshot

The store retries a failed seal. If the next owner opened the replica before that retry, its list of snapshots was empty. A host whose list is empty never asks again, so nothing deleted
the copy, and it held its space until the next open or mount. The reply to an open now also lists the copies that the store has yet to create, and the host deletes them.

Deleting the copy when its seal fails would fail on the same disk. One more listing after each open would cost every volume a message, and miss a later retry.
`SnapshotScenario.SealThatIsAppliedAfterTheNextOpenIsDeleted` failed before the fix.

## The last copy of a snapshot stays outside the layout

A rebuild that needs a slot [may remove](../../snapshot-records.md#replaced-replicas) an unreachable replica from the layout, although it has the only copy of a snapshot. The replica is kept. But an owner reads only
the replicas of its layout, so after the server's return the snapshot gets no second copy, and a revert is refused.

The fix is a repair step that returns such a replica to the layout as a retiring one. It was not built, because it needs more than that: the tombstones of deleted snapshots wait only for the replicas of the layout,
so a replica that returned would bring those snapshots back.
`SnapshotControlScenario.DISABLED_OnlyCopyOutsideTheLayoutIsBackfilledWhenItsServerReturns` shows the bug.

## A merge read the gaps between its blocks

The first run had no such seed, and 4fcaf0b2 held write-back in a window in between. So the first guess was that metered operations reached the disk late and together. That was wrong:
write-back has the class `kMetadata`, which the check does not count, and a trace showed each step's reads starting at its reservation.

A step's cost is twice the valid bytes in up to 256 KiB of the deleted layer. But the reader joined runs across gaps, of any size in a root layer and up to 64 KiB in others.
In 5310017090 the last step had a cost of 40,960 bytes, reserved 185,034 with the allowance for layers, and read 225,280. The limiter charged the excess only at the release, when the second's limit was already exceeded.

A merge now joins runs only across one block. A step then reads at most about twice its valid bytes from each of its two layers, which its reservation covers. It takes more read operations, but each run
still costs at least `kMinDiskCost`. Charging the whole span was the alternative, and was not built: a step with two blocks would cost up to 264 KiB instead of 16 KiB.
`SparseMergeTest.MergeStaysWithinTheBackgroundLimit` moved 1,753,088 bytes in a second before the fix, at a limit of 1,677,721. With its blocks 252 KiB apart it passed even then, because only six steps fit a second.

## Each open of a replica on a failed disk added a retry

An open stores the fence, and the store retries each failed mutation until the disk works. Only the journal's space bounded them, and each failed attempt walks all of its successors, so 5300000059 became slower the longer it ran.
In `StoreTest.MetadataUpdatesOnAFailedDiskLeaveBoundedRetries`, 1,000 failed updates caused 1,003 disk operations after the recovery.

While the disk fails writes, a replica with 16 unapplied metadata mutations now gets no further one. The request waits for the next attempt and is refused if that fails, as a write does. A full journal already had that effect.
A limit of one was not chosen, so that a short fault still ends with the last update applied.

## After the last changes to write-back and checkpoints

| First seed | Count | Failures |
| --- | --- | --- |
| 5400000000 | 30,000 | Three waits over 2 s, not traced. One false ejection: reads had waited almost 2 s for an attach, so its first write got only 180 ms. |
| 5410000000 | 40,000 | Four waits over 2 s, not traced |
| 5420000000, `--snapshots` | 8,000 | One retiring replica that stays, not traced. One snapshot without a copy in the layout, fixed as follows. |

In seed 5420001356, moves followed each other faster than the backfills. To make room, a stale replica leaves the layout unless it has a snapshot's last copy. But a copy on a replica that had already left counted as another one,
so the last readable copy left too, without any fault. Only copies in the layout count now. `SnapshotCatalogTest.CopyOutsideTheLayoutDoesNotReplaceTheLastSourceOfABackfill` failed before.
