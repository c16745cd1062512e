# Damaged data of disk format 1 was returned beside an intact peer

**Found by** the developers, and reproduced by an independent model tester of media faults.

**Symptom.** After an upgrade and before the first scrub, 199 of 200 reads returned a flipped bit.

**Cause.** Such data has no checksums, and a read asked one replica.

**Fix.** While an in-sync replica may lack checksums, each guest read goes to all of them, and fails if they differ outside concurrent writes. Nothing tells which one is right, so the operator still chooses with `volume scrub --keep`. A replica that takes over 400 ms is not awaited, which keeps the 2 s bound. Cost: twice the reads, at the slower replica's latency, from the upgrade of a host until the volume's first scrub.

**Test.** `test_flipped_bit_in_format_1_data_is_not_returned` in tests/integration/disks/test_media_faults.py.

## A slow peer, and a host restart

**Symptom.** Beside a 500 ms peer the flipped bit was returned. After a host restart, the reconciliation copied it over the intact version if the guest had just written the next sector.

**Fix.** A read waits for every replica that is still healthy, up to `request_deadline`, and also compares the reconciled part of a partly unreconciled range. The reconciliation writes back only the sectors of the intent,
which is exact unless a server has just restarted. The layout carries the ranges of the last scrub's mismatch, whose reads are always compared. Cost: until the first scrub, the first reads after a freeze wait 1 s instead of 400 ms, and later ones not at all.

**Failed attempt.** Leaving the mismatch's ranges out of the reconciliation. An independent model tester showed that the list ends at 64 ranges, and that a block which the guest had overwritten since then read as new and later as old.

**Regression.** Copies of finished reads queued without a bound for a slow replica, and a later read waited 4 s behind them, as an independent model tester showed. A replica without credit now gets none once its oldest read is 1 s old (`ComparedReadTest`).

Writing back by sector in data with checksums too made one read wait 9 s for thousands of small writes, so that stays by block (`ResyncPacingTest.ReadWritesBackScatteredSectorsTogether`).

**Rejected.** Treating every difference in data without checksums as a mismatch: each write in flight at a host crash would then read as EIO.

**Test.** tests/integration/disks/test_format_1_damage.py.

## A restart of the servers, and a resync

**Symptom.** Damage replaced the intact copy if it was within 64 KiB of a recent write and a server restarted with the host, or within the 4 KiB block of a write that a resync copied.

**Cause.** The stored intent had units of 64 KiB, and a resync copied whole blocks.

**Fix.** The store keeps the intent of a replica without checksums by sector, in its checkpoints too. A resync from such a source skips the sectors in which the target has missed no write. The mismatch then remains for the
operator's choice. The intent still widens beyond 32,768 scattered writes since its last clear, and the first mount inherits the coarse intent of the earlier release.

**Test.** `test_restart_of_all_nodes_keeps_the_intact_copy_beside_a_write` and `test_resync_keeps_the_intact_copy_beside_a_write`.

## A discard widened the intent

**Symptom.** After a discard of over 128 MiB and a restart of the host and the servers, damage beside a recent write replaced the intact copy.

**Cause.** The discard doubled the unit size of the whole bitmap, which bounded its CPU time.

**Fix.** The intent lists long ranges beside its bitmap. The stored format is unchanged.

**Test.** `test_coarse_intent_keeps_the_intact_copy_beside_a_write` and `IntentMapTest.DiscardsDoNotWidenWrites`.

## A coarse intent

The intent is still coarse after 32,768 scattered writes, and the first mount inherits the 64 KiB units of format 1. The journal cannot narrow those, since format 1 overwrote data in place under the intent, without a record.
So a sector in which the replicas differ is either damaged or holds a write that was in flight, and the disks hold the same bytes in both histories.

| Option | Verdict |
| --- | --- |
| Choose a version, as before | Destroys acknowledged data in the first history. |
| Save the other version, then overwrite it | Nobody has a durable location for it: hosts keep state in memory, servers only on their disks, and etcd and the logs must not hold tenants' data. The guest would also still read the damage. |
| Report every difference without checksums | The failed attempt above: each write in flight at a host crash reads as `EIO`. |
| Leave the coarse part out of the reconciliation | A write in flight can read as new, and later as old when only the other replica answers. |
| **Report a difference only where no known write explains it, and write back what one replica alone has answered** | Chosen. |

**Fix.** Each intent knows whether it was widened, also across checkpoints. If it was, the server also lists the replica's last 8,192 writes, which is twice what a host can have in flight. Those are reconciled as always.
The rest of the intent is *ambiguous*: it is compared, and a block that differs becomes a mismatch, with both versions kept. Its reads fail unless every in-sync replica answers alike. A read of an ambiguous sector that is not compared yet, and that only one replica
answers, is repeated with a write-back. That is the single copy below, and it keeps reads linearizable.

**Cost.** Up to 200 KB per replica without checksums. A write in flight reads as `EIO` until it is overwritten or an operator chooses, if the intent was widened and its server has forgotten the write: format 1 wrote it in place, or a checkpoint and a restart came before the next attach.

**A resync still copied** every differing sector of a coarse intent, until [the change below](#a-resync-of-a-replica-that-lacks-no-acknowledged-write). Its source is the only in-sync replica and has been serving that version, so this is the single copy again: the sector is damaged, or the target has missed a write to it. Keeping
each such sector would leave every volume that took 32,768 scattered writes degraded until an operator acts.

**Test.** `test_inherited_intent_keeps_the_intact_copy_beside_a_write`, `test_scattered_writes_keep_the_intact_copy_beside_a_write` and `test_reads_in_an_inherited_intent_agree_beside_a_frozen_replica`.

## A late read was not compared

**Found by** an independent model tester, with the first read after a host's start.

**Symptom.** Beside a healthy peer, the read returned the flipped bit. In an ambiguous sector it also overwrote the intact copy. All six runs in which the read had waited for an attach or for a freeze of both disks did one or both.

**Cause.** The comparison's deadline counted from the read's arrival, and a stall from the oldest request. After a wait of over 1.7 s both had passed at the first reply, so the peer counted as silent.

**Fix.** If the first reply took 1 s or more, the others get at least 350 ms from then on, but no time beyond 1.9 s. Once the 2 s have passed anyway, a healthy replica gets up to 1 s.

**Test.** `test_read_that_waited_for_the_attach_keeps_the_intact_copy`.

## A resync of a replica that lacks no acknowledged write

**Symptom.** The peer was down when the host restarted, or was ejected before the reconciliation had compared the intent. Its resync then replaced its intact sector with the damaged one.

**Cause.** An exclusion turned the whole intent into work for the resync, although such a replica has every acknowledged write up to its exclusion, and the host knows each later one exactly.

**Fix.** The ambiguous sectors become *deferred* in that replica's `ReplicaDifference`. The resync skips them, and the rejoin returns them to the reconciliation, which reports differences. A guest's read ends the deferral of
the sectors that it returns, so that no later read undoes it. Nothing is deferred for a replica that a rebuilt record lists, that was being ejected, or whose intent is invalid. After the loss of the host's marks, the replica must
also prove that it is no old copy, or [lacks only listed writes](#further-finds): otherwise it could rejoin without acknowledged writes.

**Cost.** Such a resync stores no progress, since a checkpoint declares a range equal. As without an exclusion, a forgotten write in flight reads as `EIO` until it is overwritten or an operator chooses.

**Wrong guess.** The first test started the host on an inherited intent with the peer down, and hung. That attach waits for the peer, so an inherited intent meets this case only through a later ejection.

**Test.** `test_resync_of_a_replica_that_missed_the_attach_keeps_the_intact_copy` and `test_ejection_before_the_reconciliation_keeps_the_intact_copy` returned the flipped bit before the fix.
`test_resync_of_a_replica_that_missed_the_attach_copies_what_the_guest_has_read` and `DeferredSectorsTest` check what must still be copied.

## Further finds

An independent model tester reproduced each of these on real processes. The first four returned the flipped bit after the intact copy had been overwritten.

| Case | Cause | Fix |
| --- | --- | --- |
| The host and the peer's server reboot, so the peer may be an old copy. | Only a mark counted as proof. But an old copy lacks only writes above its own intact sequence, and the source lists its last writes exactly. | The source reports the sequence above which that list is complete. A peer that reaches it gets only the listed writes. The attach checks this before a write-back can raise the peer's sequence, and the resync checks it again, since the disk can change in between. |
| The peer opens, and then does not store the attach's record. | Only replicas that had never been kept got a deferral. | The commit defers for the others. |
| One of three replicas is ejected before the reconciliation. | The other two outvoted it. But a third replica that was filled while the intact one was down is a copy of the damaged one. | Every exclusion defers, whatever remains. |
| The same, within seconds of that third replica's first resync. | It has checksums, so its intent counted as exact. But that intent holds the whole copy. | Until it is first cleared, it counts as ambiguous beside its source and another replica without checksums. |
| Two reads of one ambiguous sector wait for a silent peer. | The first requested the write-back. The second then found nothing ambiguous, and returned at once. After a crash of the host and the source, the peer returned the other version. | A read that started on an ambiguous sector is repeated, and so waits for that write-back. |

**Cost.** With three replicas, a forgotten write in flight that reached only the ejected or the new one now reads as `EIO` until it is overwritten or an operator chooses.

**Test.** `test_restarted_peer_that_lacks_no_unlisted_write_keeps_the_intact_copy`, `test_peer_that_opens_but_misses_the_attach_record_keeps_the_intact_copy`,
`test_third_replica_that_copied_the_damage_does_not_outvote_the_intact_copy` and `test_concurrent_reads_in_an_inherited_intent_wait_for_the_write_back` failed before the fixes.
`test_old_copy_of_the_peer_gets_the_writes_that_it_lacks` checks what must still be copied.

## A peer that starts half a second late

**Found by** CI, once in ten runs of `test_scattered_writes_keep_the_intact_copy_beside_a_write`, which starts both servers and the host together. The logs were lost.

**Symptom.** The attach reported `unverified_data_copied`, and a read returned the flipped bit.

**Cause.** These paths can copy an ambiguous sector after a host's crash. Starting the peer 1 s after the host reproduces the symptom through the first, so that is the probable cause, though not a proven one.

| Path | Now |
| --- | --- |
| The peer refuses connections for 500 ms, so the attach ejects it. The guest's read then ends the deferral of its sector. | The attach waits longer, and the intent is exact. |
| The peer is in sync, but does not answer a read in 1 s, so the read is written back. | The intent is exact, so nothing is written back. |
| The peer was ejected during the writes, so its resync copies the widened intent. | Unchanged; see the second row of the limit below. |
| One server reports a widened intent as exact, so the reconciliation copies it. | Not found in the code: the bitmap and the checkpoint each record that they have widened it. |

**Fix.** Two rules, both only while a replica lacks checksums:

1. *The host clears the intent before it can widen.* It cleared it every 5 s, and 6,600 scattered writes per second sufficed to widen it. Now it also does so once the writes may have touched 4,096 regions,
   an eighth of the limit. An exact intent names only written sectors, so nothing is ambiguous, and the peer keeps its version for the scrub to report.
2. *The attach waits for the peer* for 5 s while no guest waits, and for 1 s from a guest's first request. That peer is the only check of the data.

Each alone fixes its own test. The first keeps the intact copy, but a read without the peer still returns the damage. The second only narrows the window for both.

| Rejected | Why |
| --- | --- |
| Keep the list of last writes in checkpoints, and trust it instead of the intent | It is not complete. A write can hang on one replica while 8,192 later ones finish, and an earlier crash may have left differences. |
| Keep the intent exact only in extents without checksums | It passes the test, whose discards go to holes, but all data of a real volume of format 1 is in such extents. |
| Compare reads with the target of a resync | The read that matters arrives before that resync starts. |

**Cost.** One metadata write per replica for each 4,096 small writes or 128 MiB, until the first scrub. Its effect on throughput was not measured. With the peer down, an attach takes up to 5 s instead of 0.5 s, and a guest waits 1 s for it.

**What still widens an intent.** No clear is allowed while a replica is stale or unreconciled, and none passes a hung write. A checkpoint of a disk with hundreds of replicas may lack room for 4,096 ranges.
A server's crash replays every write since its last checkpoint, cleared or not. A host of release 2.0.1 clears only every 5 s, which the tests of widened intents now use.

**Test.** `test_read_without_the_peer_after_scattered_writes_keeps_the_intact_copy` and `test_attach_waits_for_a_late_peer_of_a_replica_without_checksums` returned the flipped bit before the fixes.

## A single copy (a limit)

Take two histories. In one, the guest wrote X and a bit flipped to give Y. In the other, the guest wrote Y. Format 1 stored nothing that depends on the data once its journal was reused, so the disk holds the same bytes in both,
and only the peer differs. While the peer is down or frozen, a read must return Y within 2 s in the second history, so it does in the first. Waiting for the peer would stop every such guest during each server's
restart in the rolling upgrade itself, and for good if the peer's disk has died.

| Idea, for 3.0 | Why not |
| --- | --- |
| Compare with a stale peer where it has missed no write | Only while that peer answers, which is the short time of its resync. The case is a peer that is down or frozen. |
| Add checksums at the first mount, without the peer | They would certify the damage. The scrub adds them only where both replicas agree. |
| `ok-to-stop` refuses until the volume has checksums | The upgrade from format 1 itself needs those stops, a disk without room for checksums could never be maintained, and a crash asks nobody. |

The promises allow the outcome: they cover crashes, stalls and stale copies, and require an answer within 2 s from a healthy in-sync copy. A disk that silently returns other bytes is detected only through checksums, which this data never had.
The exposure ends with the volume's first scrub, which starts by itself after the upgrade.

**An independent model tester** found no other evidence on the disk: the checksums of format 1's journal cover only its last writes. It also tried to keep the peer's version where a single copy replaces it, in an inexact intent.
There, the guest wrote Y while the peer was out, or X became Y. The nodes hold the same bytes, and the first history requires the copy before the peer may rejoin.

| Idea | Why not |
| --- | --- |
| Keep the stale replica for a salvage, and rebuild elsewhere | It needs a third server and a full copy. A damaged sector is then one of over 32,768 differences that look alike. |
| Rejoin, and leave the differences as a mismatch | Every missed write would read as `EIO`, and as old data once the source is down. |
| Answer the read without a write-back | An unacknowledged write could read as new and then as old. Ejecting the silent replica instead leads to the same resync. |
| Remember the checksums of the sectors that were read, instead of a write-back | The host's memory does not survive its next crash, and the order of reads is promised across host crashes. That trades a fault outside the promises for one inside them. |
| Store a checksum with each write to an unprotected extent, and copy only sectors that have one | Not built. It would tell written sectors from damaged ones after scattered writes, but not in an inherited intent, or on a disk without room for checksums. |

Four overwrites remain. In each, sector S is in an inexact intent and in no list of last writes, replica A holds Y, and B holds X.

| Case | First history | Second history | Why the second needs the overwrite |
| --- | --- | --- | --- |
| The guest reads S while B is silent or excluded | X was acknowledged on both, and a bit flipped on A. | A write of Y was in flight at the host's crash, and reached only A. | The read must return Y within 2 s. B must then never return X, even after A and the host are lost, so it gets Y or stays stale for good. |
| B was stale before the host's crash | The same, and the guest wrote only near S. | The guest wrote Y while B was stale, and it was acknowledged. | B may rejoin only with Y. |
| The host crashes again before B, which has deferred sectors, has rejoined | X was acknowledged on both, a bit flipped on A, and between the crashes the guest did not read S. | A write of Y was in flight at the first crash and reached only A. Between the crashes the guest read Y. | As in the first row. A read changes no disk, and A's server may have restarted since. |
| The host and B's server reboot, and B's last write is older than A's list | X was acknowledged on both, and a bit flipped on A. B's disk is an old copy, from after X. | The guest wrote Y, which was acknowledged and has left the list. B's disk is an old copy, from between X and Y. | B may rejoin only with Y. In an inherited intent no list is complete, since format 1 wrote in place without a record. |

Within a row, both disks, the state file and etcd hold the same bytes, since the exact ranges were only in the memory of the crashed host, and format 1 stored nothing that depends on the data.
The last row also holds if B is no old copy, but lacks the writes in flight, and a checkpoint and a restart of A's server have emptied the list.

An independent model tester looked for a fix of the third row. Each idea narrows it at most, and none was built:

| Idea | What remains |
| --- | --- |
| Write back each deferred sector that the guest reads, so that A lists it | A last copy that fails writes must still answer reads, and records nothing. The list holds 8,192 requests, which a busy guest makes in seconds. Beyond them this is the second row. |
| A's server lists those reads in its memory | The same bound, and nothing after its restart |
| The host keeps the deferred sectors in its state file | They can take 120 MB for a volume of 500 GB, and a reboot or a takeover loses them. |

So the code is coarser than the table: it also copies after a second crash in which A's server kept running, and could have recorded the few requests in between.

A replica that is rebuilt from the single copy gets its version, with checksums. That is the single copy again: the rebuild cannot wait for a peer that may never return.

So these copies remain, and emit `unverified_data_copied`. A reported mismatch [is no longer served](reported-mismatch-served.md) from one replica.

**The overwrite is an open bug.** The histories show that B must *serve* Y, not that X must be destroyed, and the host knows when it makes such a copy. Two more designs were examined in the code, and neither was built:

| Design | Obstacle |
| --- | --- |
| Seal a snapshot layer on the target before the copy | A seal needs a controller's order, and a write-back must work without one within 2 s. The leader deletes cuts that it did not order, snapshots are refused beside a mismatch, and no command reads a layer that only one replica has. |
| Leave each differing sector disputed, as when two sources differ | Every missed write differs, so the volume stays degraded. `--keep` needs two in-sync replicas, so nothing could end that. |

`test_resync_of_a_widened_intent_keeps_the_intact_copy` is expected to fail.

**Test.** `test_single_copy_serves_and_its_damage_is_exposed_when_the_peer_returns`, `test_resync_after_a_second_host_crash_copies_what_the_guest_has_read_and_is_reported` and `test_resync_of_a_widened_intent_copies_the_missed_writes_and_is_reported`.
