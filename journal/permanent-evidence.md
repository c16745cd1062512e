# Evidence that survives a restore

## Problem

A restore of etcd dropped the controller's disk marks, so a rolled-back last replica was served. They were dropped because an old mark
flagged replicas that had since been repaired in place. Clock skew counted as a restore and triggered that loss. An old disk's mark replaced
the real disk's, which was then refused. And after a restore, every volume without a serving owner waited for every server.

The options below were compared on paper. Only the chosen ones were built. They were tested by scripts and in the simulator, not in a model.

## Marks

| Option | Verdict |
| --- | --- |
| Give a rolled-back disk a new id | Condemns all of its replicas, although one may have become its volume's survivor before the detection. |
| Keep every mark of every history | Each history then condemns the other, so the real disk is still refused. |
| **A mark names its replicas, and a flagged replica is replaced** | Each replica is named by one mark, and passes to a new mount's mark only if it passed the check. |

A replica id now never has two histories, so no mark becomes wrong. The cost is a rebuild in place of a comparison, and space for it.

## Detection

| Option | Verdict |
| --- | --- |
| Compare a node's revision with the current one | New writes overtake it. |
| Compare it with the revision at the controller's start if it is older by the clock | The previous design: skew gave false restores. |
| **Terms** | Each start of a controller begins a term with a random id. A mark names its term, and must precede the next one. |

The restore epoch is the id of a term, so it differs between two restores of one snapshot. Nodes still hold their mark in memory only. After a
restart of every node, detection therefore still relies on fences and on `ejection_count`, or on `controller declare-restore`.

## Which volumes wait

| Option | Verdict |
| --- | --- |
| The host stores a record that names a new replica before its rejoin | Needs upgraded hosts, and one more round. |
| Labels list every disk that the volume has used | A volume that ever left a dead disk waits whenever any server is down. |
| Trust the label with the highest revision | Revisions of two etcd histories are ordered only by the clock. |
| **A label names a new replica before the layout does** | A volume is complete when its labels name only replicas that were found. |

The simulator's resize had required every label, and the controller's only one. Both now call `CommitResize`, which requires the in-sync
ones. Membership records carry the size, so a rejoin stores it.

## Deleted

`DropRestoredMarks` and `ServerRecord.restore_epoch`; the clearing of the `rolled_back` flag; the reset of a target's mark and
`is_full_comparison_started`; the table's `lost_mark_`; the wait for etcd before a host flags a replica; the skipping of a grant's marks after an
unknown rejoin; `ControlMark.unix_milliseconds` and the skew allowance; the wall clock in the start-up and registration delays.

## What a sweep and an audit still found

384,000 seeds at 658ca29, three quarters with the recovery faults forced, had 64 failures. These are the ones in recovery.

| Finding | Cause | Change |
| --- | --- | --- |
| 17 seeds did not heal | With a revision ahead of the clock, the verification reused one that an unreachable host held. | It skips a gap that depends on the restore. |
| Stale read, 420532856 | Old disks outranked the record in the snapshot, so the survivor was removed as replaced. | etcd's record counts as evidence, and outlasts further restores. |
| Stale read, 422912211 | A rebuilt record has no version, so it never refuted an old state file. | A set without any of the file's members does. |
| Stale read, 422810112 | The generator rolled back a state file while the survivor's device was still absent. | That breaks its own rule, so it now waits. |
| A volume shrank, 2 seeds | A size came from one label, and the other disk was stalled. | The owner stores each new size in a record. A write does not wait for it, so a window of one disk round remains. |
| A lost replica was ejected, 420312448 | A restore brought back a declaration. | The ejection is right, and the check now knows declarations. |
| A good replica was flagged, 440012796 | A restore brought back a rolled-back replica whose mark the host had dropped. It was resynced, and an old state file had that mark. | A later record of a later mount supersedes the file's mark. |
| Audit: guests hung after a restore and a power loss | A host without an attachment counted as detached. | The grant that each replica already stores names the owner. |
| Audit: no in-sync replica for 7 s | `volume list` dropped the owner's layout. | It uses it, as `volume show` did. |
| An empty replacement was served after an accepted loss | A replica without a record had no flag. | It is created with an empty record, which omits it. |

Keeping the snapshot's owner was the other option for the hung guests. It attaches detached volumes again, and misses a takeover.

Two entries left the list of undetectable faults. A declaration of a lost server now counts only for the restore in which it was made. And `etcdctl snapshot restore` starts a new Raft log
under the old revision, which a controller notices at its start without any node. A copy of etcd's data directories keeps the log, and still needs `controller declare-restore`.

The next sweep, of 1,200,000 seeds at f7a9234, had 27 failures. Half of its seeds ran with grants, which the simulator had lacked.

| Finding | Cause | Change |
| --- | --- | --- |
| An attach was refused for ever, 7 seeds | A grant from a skewed clock reached the servers, and its host never opened them. | A grant's generation counts like a fence's. |
| Stale read, 483331376 | The snapshot had a replica as lost which a later owner, in another history, had made the survivor. | That owner's record voids the declaration. |
| Stale read, 483140513 | A rebuilt record counted as confirming an old state file, so the restart did not ask the survivor. | It confirms nothing. |
| A volume shrank, 3 seeds | The resize reached the host after the listing. The new gap then let the smaller layout win. | A host never lowers a size, an attach takes the record's, and etcd adopts it. The verification also needs the label of one in-sync replica. |
| An endless attach, 483401379 | The holder of the highest record was wiped, and an older record named a deleted replica. | The verification lists such members as lost. |

Of 2,000,000 seeds at 9d773bb, 35 failed, two of them in recovery (491520087, a stale read, and 490791400). A deleted replica on a rolled-back disk counted as the successor of the
one that the rollback had removed. A successor's record must now be later than etcd's.
A third, 493760620, lost a write: a guest write made a target's dirty blocks clean, and both disks then refused it. A write to a target no longer counts as refused.

With state file rollbacks forced as well, 2 of 50,000 seeds failed. A listing showed a label whose write had failed, and now shows only stored ones. In 500030453 an old state file
had a layout from a lost history, which the controller took for another restore. It then could not refute the file, whose layout lacked the survivor. That is the documented limit of such a file.
