# Repairing damaged data

Before checksums, one flipped bit gave wrong reads, and a move could destroy the only good copy. With them the store names damaged
sectors, and the host must repair them, never copy them, and never retry them for ever.

## Decisions

Only the chosen options were built.

| Question | Rejected | Chosen |
| --- | --- | --- |
| A read meets damage | Retry the whole range elsewhere: fails if each replica has a different bad sector | Split the read at the damage |
| Who repairs | Each finder: a hedged read or a copy would forget what it saw | One map per replica, fed by every reply, and one repairer |
| No replica can read a sector | Skip it: the copy would return zeroes | Store it as unreadable; comparisons treat equal damage as equal |
| Moving data without checksums | Refuse until a scrub: moves are what frees room for checksums | Read all sources, and wait where they differ |
| Adding checksums | A second background pass | The scrub, which the controller already schedules |
| A replica stays stale | One rule per cause | Under 4 MiB of progress in 30 s, for `rebuild_delay` |

## Results

`bench/corruption.py`, one run on tmpfs: 10,000 flips, 9,536 sectors repaired, none left damaged, 45 ejections, 194,407 checked
requests with no wrong read or error, and a longest wait of 507 ms. The other flips were never seen by a read.

Two more runs, after the changes below: 9,642 and 9,694 sectors repaired, none left damaged, 134,237 and 116,346 checked requests with no
wrong read or error, and a longest wait of 511 ms.

The first run passed while the store still had a bug that the simulator found in 8 of 4,000 seeds: write-back completed a partial block from
the disk, and reads then took those sectors from the cache unverified. The first guess, an extent that had lost its protected flag, was wrong.

The simulator's check without guest I/O found a rebuild that waited for ever for a dead in-sync disk to supply a sector that the live one
had lost. A 60 s timeout did not fix it, because the target was replaced as stuck after 30 s and the wait began again. It is now 20 s.

Losing the writes of both data and checksums on one disk was suspected in some wrong reads, and the simulator now damages only one
of the two in a run. Damaged checksums that are cached show only after a mount, and a scrub does not see them before.

## Damage to the newest records

Three of 30,000 seeds ended with "lacks writes that it acknowledged". In two, a bit flipped in a direct write that no later batch had
confirmed, and the mount took the write for torn. In the third, both copies of a checksum log block were lost. All three were on the only
in-sync replica, and the marks or the store exposed the loss, so the oracle was wrong to demand healing. But another seed read zeroes: the
host had lost its marks too, and the attach reconciled towards the damaged replica although its peer was intact.

| Option | Result |
| --- | --- |
| Poison every mismatched sector of an unconfirmed write | A plain power loss would give read errors. Not built. |
| Acknowledge only after the confirmation | Two disk rounds, and the confirmation is then the newest record. Not built. |
| Lower the replica's last write sequence at a skipped record | Not built: rollback detection and the crash test rely on the maximum. |
| Report a second sequence, up to which nothing was skipped | Chosen. The attach keeps the replica with the higher one. |
| Report each recent write, and take the newest per block | Exact also when both journals have holes, but needs writes from before the last checkpoint. Not built. |

The chosen option fails if the peer's journal has a hole of its own below the damaged write: 1 of 576,000 seeds. With no peer and no marks, nothing
can tell the two cases apart. The simulator ends such runs: 120 of 6,000 seeds that force corruption and power loss.

The old oracle excused any read error of a volume once its corrupt replica had been alone. It now excuses single sectors, until they are
overwritten. With journals and metadata corrupted too, it found two rebuilds that never ended, both on a frozen source.

### Evidence outside the journal

The proof that a record was durable lay in the next batch, a few blocks on, so one fault could destroy both however old the record was. An unreadable
last batch also counted as torn.

| Option | Result |
| --- | --- |
| **The write mark in the header area, stored when idle and every 500 ms** | Chosen. It replaces the idle confirmation, so it costs two writes a second on a busy disk. |
| **An unreadable block is damage, never a tear** | Chosen. An unreadable block just after the last batch flags the disk although it held nothing. |
| A second copy of each header | Not built: a crash can leave both headers and a torn payload. |
| Search for one flipped bit | Not built: with 32-bit checksums, one torn sector in a million would be "corrected" into wrong data. |
| A parity sector per batch | Not built: a pass over all written data, and it covers neither lost writes nor two sectors. |

What remains cannot be removed in one round: a lost write just before a crash leaves the same bytes as a crash just before that write.

Abandoned seeds of 6,000: 27 before, 33 with the store's changes alone. The guess that they were all silent losses was wrong. The simulator also gave up when
the store had noticed the loss but the replicas were flagged already (5 without that), or a state file had been rolled back (2 without that). A new check fails
a run whose mount misses the loss of a record that had been durable for a heartbeat interval.

## The only in-sync disk fails writes

| Question | Rejected | Chosen |
| --- | --- | --- |
| A read of a failed write | The old data: the store still retries the write, so the sector would change later. The new data: a crash would undo it. | Wait. |
| Later writes | Admit them: each makes its range unreadable | Refuse them, so only the first failed writes block reads |
| Copying the failed writes | Keep their data on the host: it cannot tell which ones the server will complete | The server includes them on request. The host distrusts those ranges once the source's stream ends. |
| Guest writes during the resync | Fail them: each makes the target dirty again | Hold them. They succeed after the rejoin. |
| The rejoin record | A record that names only the target: a second protocol | The usual record, committed after the source has failed it for 1 s. The source is then ejected. |

Refusals exposed an older bug in 1 of 30,000 seeds. A large discard failed on the source while it was outstanding on the target, a hash
overtook it there, and the target rejoined with zeroes. A comparison could overtake an outdated copy in the same way, and now waits for copies.

### A new replica, and a new host

Both first needed a write to the failing disk: the label that names the replacement for a restore of etcd, and the fence and record of an attach.

| Question | Rejected | Chosen |
| --- | --- | --- |
| The fence | A stream kind that refuses writes: a second kind of open replica | An ordinary stream, as if the disk had failed just after the open. The generation kept outside the disk fences earlier owners. |
| The attach's record | Serve without it: the model finds a stale read once the disk accepts a write before the record | Commit it for the resync alone, and hold the guest until any replica has stored one |
| Other members | Eject them: the model finds an in-sync replica deleted, after an old state file and a server restart | Only if they are lost, rolled back or unverifiable |
| The label | Make each restore of a degraded volume wait for every server. Built first; it undid "waits only for its own servers". | The server accepts the label if its disk names it as the sole member. Its listing then calls the label incomplete, also after a remount. |

One window stays. The source's server restarts with a working disk, and a second old replica rejoins before the audit has relabelled either. A restore of etcd in that
moment does not wait for the new replica's server. That matters only if a rejoin which just etcd had stored made it the survivor.

Seed 911151451 showed that the 20 s for a failed source were no fix either: a frozen one fails only every 15 s, so the copy needs 45 s, and the target was replaced after 30.
The watchdog now excuses a period in which a source failed a copy or could not be opened for one.

In seed 1051907 a withdrawn ejection had replaced a rejoin. Its repetition waited for a block that the sole source could not read, and a replica whose rejoin has started cannot
become a target again. The rejoin now resumes without that wait.

## What only a running cluster showed

The controller stored a summary of each disk report that lacked the bad blocks and the unprotected replicas. So `status`, `ok-to-stop`, the
evacuation of a worn-out disk and the scrub after an upgrade never saw them. The first integration test of a bad block found that.
