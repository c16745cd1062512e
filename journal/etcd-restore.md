# An etcd that goes back in time

## Problem

A restored volume record can be wrong in every field that matters. With an old clean flag and an old in-sync set, an attach
fences only the stale replica and serves it. An old owner gets its assignment again and fences the real one. An old layout
names a deleted replica and lacks its successor. A missing record makes a serving host look like an intruder.

## Detection

| Option | Verdict |
| --- | --- |
| etcd's cluster id | Rejected unbuilt: copying the data directory back keeps it. |
| Treat every gap in the controllers' activity as a restore | Rejected unbuilt: after any etcd outage, a cleanly detached volume with one server down could not be attached. |
| Nodes echo the last revision that they were told | Kept. New writes can overtake an old mark, so a mark from before the controller's start is compared with the revision at that start. |
| A running controller sees the revision fall | Kept. It fails the very call that shows it. |
| A host or a fence is ahead of a freshly read record | Kept. It covers nodes that restarted and lost their mark. |
| `controller declare-restore` | Kept for the rest. |

The rest is real: if every node restarted and the only server that saw the later history is down, nothing can show the
restore. A false detection loses nothing, although volumes without a serving owner then wait for every server, so every rule errs that way. A controller also grants nothing for 2 s after
its start, unless the volume is newer than that start, so that the marks arrive first.

## Recovery

The first plan was to keep granting, with every replica in the set and version 0. It fails after a move: the attach waits for
ever for the deleted replica. So a restore now freezes each record until the leader has rebuilt it from the servers' listings
and the hosts' attachments. Each replica carries a label with the volume's name and size, which also recovers volumes from an
empty etcd. Generations, layout revisions and assignment sequences follow the wall clock, so they never repeat.

The rebuilt set is a superset with version 0. The highest record on the replicas is not enough, since it may be a prepared
ejection that was never committed.

For the same reason the rebuilt `ejection_count` leaves out the suspects of a tentative record. It first took the record's count,
and since etcd keeps the maximum, a withdrawn ejection stayed counted. A listing cannot show whether a final record was committed, so
that one counts, and the first record that an owner reports replaces the rebuilt count, even with a lower one.

## The rules of the recovery

| Subject | Rule |
| --- | --- |
| Cluster id | An etcd without one takes that of a controller which kept running, or of a node. The node must hold a disk or a volume that etcd knows. If etcd has no server or has recorded a restore, it is enough that the node has been refused for 2.5 s, and no refused node has another id. A new id is created only after the search, and while no node is refused. |
| Search | Every disk is searched for volumes, however late it appears. Servers that kept running report the earlier list of servers. Until each known server is searched or declared lost, `status --wait` waits, no volume is created, and a call for an unknown volume returns `UNAVAILABLE`. |
| Verification | A volume needs every replica that its latest label names. An owner that serves a guest is enough if the lists of over half of the servers show that its in-sync replica's server was not declared lost with `--allow-data-loss` since the attach. `volume show` says what a volume waits for. A detached volume that waits for a server can be deleted. |
| Stale replicas | A replica that the highest membership record or the owner omits stays stale, whatever is declared lost, since its ejection may have been committed. If the survivor is then destroyed, use `volume salvage`. |
| Size | With TLS, a larger size counts only if a label or a grant has it. |
| Incomplete labels | If a replica has vanished, or the only in-sync one has restarted, a label may lack a later replica. Such a volume needs every server, and proof that none is unknown: the lists of over half of the servers, or `controller confirm-servers`. |
| Owner | The holder of the latest grant stays the owner. If that host has not registered, the volume waits for it, or for a takeover. |
| Loss | `server declare-lost` affects only the volumes that it lists. |
| Names | A volume gives up its name only to one whose creation was later and confirmed, and not while a client is connected to it. The other volume gets its id as a suffix. |
| Data | The recovery deletes nothing. What remains of deleted volumes is reported as orphaned. |

## Wrong guesses, all found by the simulator

| Guess | What happened | Now |
| --- | --- | --- |
| Tombstones stay valid, because ids are never reused | After two restores, one deleted a replica that the first had adopted again | It runs only if the verified layout lacks the replica |
| Old disk marks are harmless, because they are lower | One from a history that was rolled back and repaired flagged good replicas | Marks are dropped at a restore |
| Labels can follow a resize | A restore in between shrank the volume | An in-sync replica gets the label first |
| Without a recorded grant, the owner should retry | It retried for ever | The assigned owner is accepted in the stored generation |

An integration test found one more. After a restart of the whole cluster, the first audits began when the 2 s ended, and raced
with the resending of the snapshot's assignments, so two detached volumes were attached again. Audits now start at once.

## Calls that outlive a restore

| Seed | What happened | Change |
| --- | --- | --- |
| 20063587 | A restore brought back a replica whose deletion was still in flight. It rejoined, and was then deleted. | A deletion carries etcd's record. The server keeps a replica that is in sync in a higher one. |
| 65240820 | The same, but the deletion was sent while the record was a rebuilt one, which has no version to compare. | A deletion waits until an owner has reported. |
| 60218207 | A grant named a joining replica that a wipe and a restore then removed from the layout. The attach waited for it for ever. | A member that only the grant names is needed only while it is in the layout. |
| 61155399 | A paused host used its grant after a restore and a repair. The grant's mark flagged the repaired replica, which was the last good one. | A grant's marks are skipped if a later record follows an unknown rejoin. |
| 66035624 | An owner that a later attach had not yet fenced completed a rejoin after the listing. The layout lacked that replica, and every attach waited for it. | The verification adopts a replica that any owner since the highest record has opened. |
| 20061099 | A restore turned an owner into a repair attachment, which disconnected its guest. A former standby then read through it, and a write of that guest landed afterwards. | An attachment without guest sockets refused forwarded reads. That became redundant when [reads began to include such writes](host-daemon.md) (`DisconnectedGuestTest`). |

A review found that a delayed deletion was also unchecked for a volume that had never been attached, whose record has no version either. A server now skips the comparison only for a deleted volume.

## A replica that joins during the verification

etcd acknowledges a rejoin and is restored before any other replica has that record. If the host does not answer, and the new replica's server is down and newer than the snapshot, the verification
rebuilds the layout without it. The host then commits the rejoin, and etcd refuses every later record (seed 50020165). So an owner's first report after a
verification revokes it if it names an unknown replica. The next verification finds the replica in its peers' records, and adopts it or waits for its server.

A detach can be that first report. It was refused for ever, since a stopped mirror cannot change its record. The other options were compared on paper.

| A detach that names an unknown replica | Verdict |
| --- | --- |
| Store it without that replica | The set can become empty, and otherwise a current copy is dropped. |
| End it without the clean flag | etcd's set still lacks a member. If that is the only current one, the next attach serves a stale replica. |
| Revoke the verification, and let the host retry | Built first. An old state file can name a deleted replica, and the two steps then repeat for ever (seed 62157899). |
| **Revoke the verification, and end the detach without the clean flag** | The next verification has no serving owner, so it waits for every server and finds the replica. |

A replica that the verification has declared lost is not unknown; each retry would otherwise freeze the volume again. Without the rule, both cases of `LostRejoinTest` and `test_restore_during_rejoin.py` fail.

## A restore that only a replica's record shows

An attach took a fence above its grant's `previous_generation` as its only evidence of an undetected restore. That misses a restore within one
generation, and the attach itself overwrites the fence, so a second attach after a crash saw nothing. A scripted test gave a stale read: etcd's old set
named one replica, that replica held a prepared ejection of its peer, and the peer was down with the later writes.

| Option | Verdict |
| --- | --- |
| Keep the finding in the state file | Rejected unbuilt: it is lost with the machine, and misses the same generation. |
| Require every replica whenever one has a later record than etcd | Rejected unbuilt: after an ordinary host loss, a degraded volume could wait for its dead server. |
| **Compare members plus ejections** | Only a rejoin raises that sum, and etcd sees each rejoin first. The evidence stays in the replica's record. |

It added no detection in 10,000 seeds, whose restores are all declared, so it costs no availability there.

Independent reviews then found three more stale reads, all with a survivor that was added after the snapshot (`RestoredLayoutTest`):

| Wrong guess | What happened | Now |
| --- | --- | --- |
| The listings of a volume's own servers suffice to verify it | They held only a prepared ejection, or no trace of a rejoin that etcd had stored. The survivor's server was down. | A volume without a serving owner waits for every server. |
| A disk that failed to mount has nothing to list | It held the survivor. | Such a volume waits for that disk too. `declare-lost` names the volumes whose wait it ends, and `server remove` no longer ends it. |
| An attach that detects a restore is safe if it requires every replica | Its layout lacked the survivor. | The leader's audit declares the restore from the same sum, or from an unknown member of a later record. |

The review also ran 30,000 seeds with undeclared restores and a restart of every node, before those changes. 1,437 ended with a waiting attach, 81 with a volume at its size
before a resize, and one with a wrong read after the operator declared a deleted replica lost. The audit's rule took the commonest wait from 202 to 0 in 4,000 seeds, and never fired
in 16,000 seeds without a restore. The other two outcomes remain, so the manual now requires `controller declare-restore` without conditions.

## A size that one label holds

In seed 83523253 a resize stored its size in one label and never reached etcd. After a restore, the verification adopted the largest label, and the guest wrote to the new range.
That disk was then wiped, the host lost power, and after another restore nothing had the size. The audit could not have copied the label, since the other server was down.

| Option | Verdict |
| --- | --- |
| Adopt the smallest label | Rejected unbuilt: a finished resize needs only one label, so one restore would shrink the volume. |
| Write the other labels after the verification | Rejected unbuilt: the audit does that, and the guest has the size by then. |
| **Verify only once every disk that is up lists the size** | The recovery writes the missing labels, and the next inventory confirms them. |

It applies only to a size that neither etcd nor a host has, and delayed a verification in 44 of 5,000 seeds. A stalled or failed disk is not awaited, since the volume could otherwise never be
attached to eject it. So one disk can still hold the only label, as after a resize while a server is down. A listing also shows a label whose write has failed, until that server restarts. The guarantees list this limit.
