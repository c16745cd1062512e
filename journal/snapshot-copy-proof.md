# Which replicas hold a snapshot

## Problem

`ready`, `ok-to-stop`, `declare-lost` and the deletion of a replica each combined `holder_ids` with their own conditions. Independent model testers found five ways in which one of them took
"unknown" for "no copy", or an old record for a copy: [bugs/snapshots](bugs/snapshots).

## Decision

`policy/snapshot_copies.h` assesses each stored replica once, and separates two questions.

| Question | Answer | Used for |
| --- | --- | --- |
| May it hold the snapshot? | It is in `holder_ids`, whatever its condition, or it has not been listed since a restore of etcd | Keeping it, and naming its volume |
| Does it provably hold it? | It is a holder, is readable, its server's digest confirms the holders, and it lacks no sector that the other copy may have | Giving up another replica |

- The leader also lists the replicas outside the layout. Those count only while their server's digest confirms them.
- In the layout, `ready` accepts the owner's word for a cut. The digest lags by up to one heartbeat, so `ready` would otherwise fall back to `degraded` after each cut and deletion.
- A kept replica returns to the layout, as a retiring one, when it has a snapshot that the layout cannot supply. It has no intent base mark then, so a resync would compare it in full.

## Options that were rejected

- **Keeping the missing flag outside the layout.** It fixes one case, and depends on an audit that can be 30 minutes away. The digest arrives with each heartbeat.
- **Keeping a snapshot's tombstone until the kept replicas have deleted it.** A dead server would fill the limit of 250, and stop a rotation of snapshots.
- **Keeping an unlisted replica in the layout.** After a restore, every volume of a dead server would keep a full layout, and no second rebuild could start.
- **Refusing a plain `volume delete` only if an answering server lists a snapshot.** The silent server may have the only copy.

## Cost

After a restore, and until a volume's servers have answered or are declared lost, `volume delete` needs `--delete-snapshots`, and `declare-lost` needs `--allow-data-loss`, also for volumes that never had a snapshot.
`VolumeRecord.unlisted_replica_ids` is new. A restore that 3.0.0 has verified sets none.
