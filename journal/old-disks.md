# Detecting a disk that lost acknowledged writes

**Problem.** A disk restored from a copy taken seconds earlier has a current membership record and fence, so the membership
protocol cannot see that it is stale.

| Option | Counterexample |
| --- | --- |
| A write counter per disk | After the rollback, other volumes' writes raise it past the lost value before this volume's host looks. |
| The highest host sequence per replica | Writes complete out of order: a copy that has write 10 but not 9 looks complete. Nobody holds the number of a detached volume that was degraded. |
| Each write carries the peer's mark | Still misses the last writes, and adds 24 bytes to every journal record. |
| **A mark per mount, and the last mark of each of 64 mounts** | Needs someone who remembers a later mark. |

A mount id contains a random number, so a rolled-back disk never repeats one and later writes cannot hide the gap.

| Who remembers | Exact to |
| --- | --- |
| The running host, and its state file (a memory store per acknowledgement) | the last write |
| etcd, after a clean detach | the last write |
| Membership records; the controller, from heartbeats | the last change; a few seconds |

When the host machine is lost, the last seconds have no mark. The attach then keeps a replica whose disk was mounted again only
if no peer suggests that it has more. That can cost one needless resync of the intent ranges after a double fault. We chose it
over preferring one replica as the source of reconciliation, since a hedged read or an ejection would defeat a preference.

**Wrong guess.** The marks stored with the peer's last intent clear looked like more evidence. But a rebuilt replica never covers
a mark from its lost history, and that mark survives until the next clear, so it could condemn the last good copy. These marks
now decide only whether an intent bitmap is valid, where a false alarm costs a full comparison and nothing else.

**A mark in two slots.** After two moves, a restart can give a replica a higher slot of the state file. If the new holder of its old slot stayed silent, the
next restart loaded the outdated mark there, and served a rolled-back disk (seed 4934, `MarkInAPreviousSlotDoesNotHideARollback`). A restart now moves
the marks into the record and empties the slots.

**Reads need marks too.** A store retries a failed write, and a read can then return it. The host ignored the marks of read replies, so a rollback to before
the retry went unnoticed, and the next read returned the older data (seed 61096550, `RollbackOfAFailedWriteThatAReadReturnedIsDetected`). It now keeps them. They do not count
as write progress, since a frozen disk still answers reads of holes.

## Snapshots of a running disk

The first mark was one number, ordered by the highest durable record. Simulator seed 22867 restored a snapshot taken while
record 10 was in flight and record 11 was on the medium. Record 10 was acknowledged first, so the snapshot covered its mark, and
the guest read stale data. The options were compared on paper, and only the last was built.

| Option | Drawback |
| --- | --- |
| Acknowledge in record order, or after a later record | One slow operation delays the whole disk, or a write takes two rounds. |
| The host keeps each acknowledged record above a watermark | Exact, but the state file and membership records then hold sets without a size limit. |
| Distrust a mount that ended with holes, and compare the intent ranges | An ordinary power loss ejects replicas. It protects neither a last copy nor two replicas that both have holes. The peer may already have cleared the write's intent. |
| **Each mark has a bitmap of the highest 256 records** | 32 more bytes per frame. Lower records are only counted, which leaves [one missed case](../docs/disk-format.md#write-marks). |

Coverage became a subset test, so every holder of marks gained it with no change to the mirror. 256 bits is what fits: a replica's
1 KiB of metadata holds up to eight marks. Five scenarios of `JournalHoleTest` gave stale data before the change.

**The controller's mark can be outdated.** In seed 10096522 a restarted host checked and used a disk that had lost only unacknowledged writes, while
the controller was down. The next attach got the controller's older mark and condemned the last copy, so the volume waited. We first let a record on the
replica supersede that mark, as one in etcd does. Seed 20016364 showed the same with a running host, which stores no record. The server now reports whether a
host has written since the mount. A host writes only to a replica that covers its marks, or that durably has the `rolled_back` flag.

**The same on the server.** The controller's old mark flagged a repaired replica again if its disk was remounted before the server reached a controller. We took that
for a needless comparison, but in seed 65016929 the peer was wiped first, and the volume waited for `volume salvage`. A server now skips a replica whose own record names a later
mount. That needs the mark's mount in the disk's history. Otherwise nothing shows which mount came first, so a second rollback could pass as a repair, and the replica is still flagged.
The host's rule (`IsMarkSuperseded`) is not the same one. It compares two marks of etcd's record by mount count, since the disk's history may lack either. The server's
evidence is on the disk under suspicion, and an older image with a higher mount count would pass that comparison. So the two stay separate.

In seed 82879477 the mark's mount was not in the history. A replica that was created after the check was flagged by the same mark after a restart, and its peer was rolled back too.
Each replica now stores the last uncovered mark that its disk was checked against, so one mark flags it at most once.

**An open is not a check.** The server also skipped every replica that a host had opened in this mount. A restarted host sets no flag until etcd confirms its state file. If it was
lost before that, the controller dropped its mark, and a takeover served the old data (`OpenByAHostThatIsThenLostDoesNotHideARollback`). Only a write or a stored record now counts.
An idle open replica is flagged and its stream is closed, which is the same result as when the check precedes the open.

An old state file also hides a disk that was rolled back to the same time, although the peer has a higher sequence. Treating such a replica as unverifiable would eject a healthy one
whenever a server and the host daemon restart with a write in flight. The file is in memory and is never backed up, so the manual lists the case instead.

**A test with two outcomes.** `test_never_answers_while_the_peer_is_down` timed out once with a rebooted host and an old copy. A heartbeat had reported the last write just before the kill,
so the rollback was known, and the attach waited for the operator as documented. Each case now forces one outcome: the controller is down during the last write and the server loses its run directory, or the test waits for a heartbeat.

**One rule for a later mount.** In seed 800070715 a restart had checked and used a disk that lacked only unacknowledged writes. After a power loss, the server skipped the
controller's old mark, but the next attach applied it and flagged the last replica. Both now call `IsInSyncOnLaterMount`.
