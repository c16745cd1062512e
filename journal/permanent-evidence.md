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
