# Declarations of loss

**Problem.** A replica that was declared lost could return, be opened, and survive an ejection, while attaches still skipped it. Seed 90011868
read stale data that way. Each point fix added a state, and two of them then caused an endless attach (103021488, 107003894) and a wait for etcd
of over 2 s (103011605). The declaration was also stored for volumes that did not need it.

| Option | Verdict |
| --- | --- |
| Remove the replica from the layout and from etcd's set, and raise the generation | Rejected on paper. It disconnects the guest of a waiting takeover, discards a state file that may prove the other replica stale, and gives the set a second writer. |
| Let a lost replica return, with more checks | The failure rate of that design had stopped falling. |
| **A permanent flag, only where the operator accepts a risk; no host opens a flagged replica** | A mistaken declaration cannot be undone. The replica is kept for a salvage. |

A volume that is served or cleanly detached stores nothing, and gets an ordinary replacement. If its host is lost before that ends, the attach
waits, and a new declaration lists the new risk.

**Deleted.** The controller's clearing of the flag, on a heartbeat and after a restore; `Recovery::HasUnseenRecord` and `decided_record_`; an ejection's wait
for etcd when its survivors are lost; the shorter `unavailable_timeout` of a lost replica; the simulator's excuse for that wait; and a second
concurrent move. Four files assigned `Replica::role`. Now only `Membership` can, and it asserts each transition.

**Not deleted.** The state file keeps four slots, since older records and restores can fill them. Three replicas are still in sync briefly at the end of a move, so
the shortened second timeout that seed 82232588 exposed remains. A healthy replica and a second silent one look alike when the 2 s end (`SecondTimeoutTest`).

In seed 83042541 an attach had read a tentative ejection whose survivors were then destroyed, and waited for ever. Such a record now counts as withdrawn. The attach still waits for
a declaration, whose risk is exactly that the ejection was committed.

That first fix applied only before the attach had chosen the survivor. Afterwards no declaration ended the wait, although a restart of the host did, by forgetting the record. Now the
suspects of such a record always stay members that are kept only if every other one is declared lost, which a restart already did. That removed the test for destroyed survivors.

## The inconsistent flag

**Problem.** If etcd had missed an ejection, a declaration promoted the target of a running resync: an image with a later write and without an earlier one.

| Option | Verdict |
| --- | --- |
| A new flag in the replica's metadata | Rejected unbuilt. It needs upgraded servers, and a second store to clear it. |
| **Store the committed record on the target before any write** | The record omits the target, and the rejoin's record replaces it. No format changes. |

The price: a replica that has every write but waits for etcd to rejoin stays flagged, and can only be salvaged.

| Model with one declaration at any time, while every node keeps running | Result |
| --- | --- |
| 1 and 2 changes of the set | Safe in 1,632,597 and 8,640,092 states |
| The resync skips the flag | A half-resynced replica is served |
| A host opens a lost replica | Stale read |

**Wrong guesses.** The first check that lost replicas are kept required each undamaged one to exist. It failed 18 of 10,000 seeds. The three traces
that were read all had a restore of etcd, which can bring back the name of a deleted replica, or its tombstone. The check now compares two listings, and a
tombstone spares a lost replica.

## A takeover beside frozen disks has no safe rule on a system disk

[A memory-backed directory](fence-generations.md) later gave a safe one.

A takeover waits for the whole freeze, because the frozen server cannot store the fence. The candidate: the server stores the generation in a state
directory, ends the old stream, and reports its highest record.

| Model, with tentative records and a server restart | Result |
| --- | --- |
| A durable fence, and pending records are reported; 1 and 2 changes | Safe in 3,732,534 and 34,925,145 states |
| Only durable records are reported | Stale read |
| A restart loses the fence | Stale read |

The last row is the counterexample. Host H owns replicas A and B, and is cut off from A and from the controllers.

1. B's disks freeze. A takeover fences A, and B's server stores the fence in its directory. The new owner ejects B and acknowledges writes on A.
2. B's server restarts from an older copy of its system disk, with its data disks thawed and intact. It reaches no controller.
3. H opens B, ejects A, and serves reads that lack those writes.

B's server cannot tell step 2 from a restart without any takeover: neither the data disks nor the directory hold a trace of the fence. In that other run it must
serve H, since running guests need no control plane. A missing directory can be noticed, but an old one cannot, and a node must tolerate
an old disk. A fence in etcd or in memory fails in the same way, at an ordinary restart. So the takeover waits, and the command says that the old host is not fenced yet.
