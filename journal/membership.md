# Membership with moves

**Problem.** The membership rules were designed and checked for two fixed replicas. A move needs a third, and the controller must
delete the old one, so both the set and the layout change.

| Option | Against |
| --- | --- |
| Eject the old replica, then resync the new one in its slot | Drops to one copy for the whole move. |
| The controller changes the in-sync set | Two writers of one record, and an ejection would need the controller. |
| **The controller changes only the layout; the host changes only the set** | Records hold lists of ids, and an ejection can have two survivors. |

`tests/model` searches the chosen protocol exhaustively, with three replicas, two hosts, delayed reports and detaches. It includes
one more change: a clean grant is written to the state file at once, so that a daemon that crashes before its first commit does not
lose the right to attach with one replica.

| Attaches / restarts / set changes | 2 / 0 / 3 | 1 / 1 / 3 | 2 / 1 / 1 | 2 / 1 / 2 | 2 / 1 / 3 |
| --- | --- | --- | --- | --- | --- |
| States; all safe | 2,774,165 | 664,753 | 3,390,211 | 20,739,831 | not finished in 100 s |

The test suite runs the first three. Each of five planted bugs is found. Two are rules that moves add: etcd must refuse a record that
names a replica outside the layout, and a replica may leave the layout only in a transaction that sees a record without it.

**A prepared ejection survives a restart.** A restarted host that finds `{A}` on A and `{A, B}` in its state file could conclude that the
ejection was never committed, and keep B. It ejects B instead. The same two records result from an old state file and an ejection that
etcd has not heard of, and keeping B would then serve stale data. The audit saw the needless ejection once in about 25 runs of a host crash
during the burst.
