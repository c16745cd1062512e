# Ordering resync copies against guest writes

**Problem.** A copy reads a range from the source and writes it to the target later. A guest write in between must not be
overwritten, and must not wait.

| Option (compared by reasoning; only the last was built) | Guest waits | Converges on a hot block |
| --- | --- | --- |
| Lock the range during the copy | yes, for a metered read and a possibly frozen target | yes |
| Drop the copy if a guest wrote meanwhile | no | no: a 512-byte write leaves its block dirty, and voids each copy that takes longer than the write interval |
| The server aborts a queued copy that a guest write overlaps | no | no, for the same reason |
| **Overlay the intervening writes on the copy** | no | yes, in one attempt |

`WriteCapture` collects the writes that the source had not answered when the read was sent, and all later ones. Whichever of
them the read saw, applying them in order gives the latest content. The same class serves read repair, reconciliation, and
scrub, where it tells a real mismatch from a racing write.

**Wrong guesses.**

- The first design captured all *unacknowledged* writes. A write that failed on one replica stays unacknowledged while a later
  overlapping one completes, so the overlay would have applied the older data last. The writes *unanswered by the source* have
  no such gap, because a server answers overlapping writes in order.
- Cleaning a block when its write is acknowledged is wrong: an earlier success can arrive after a later write was dropped, and
  erase its dirty bit. A block is cleaned when its write is *sent*, and dirtied again on failure.

**Dirty map.** A Roaring bitmap of 4 KiB blocks is exact and needs at most 16 MiB for 500 GiB, so it has no coarser fallback.

## Progress across a restart of the host

**Problem.** The dirty map dies with the host. The next owner compared both intent bitmaps in full, at the background limit,
so it hashed everything that had been copied. An offset alone is not enough: guests keep writing below it, the target gets those
writes without being waited for, and the source's intent bits there are already set.

| Option (only the last two were built) | Against |
| --- | --- |
| An offset in the state file | It is lost with the machine, and cannot name the writes in flight without a store on every write. |
| Require the target for writes below the offset | A guest would wait for the target. |
| Clear the finished intent bits on both replicas | The source's bitmap also serves other stale replicas, and is durable, so a mistake is too. A server of release 1.0.0 would ignore a range in `ClearIntent` and clear everything. It does not help a rebuild, which compares the whole volume. |
| An offset in the target's metadata | After a mount nothing says what was written since, so it is of no more use than one in memory. |
| An offset and a write sequence in the memory of both servers | **It let replicas diverge**; see below. |
| **An offset and a tracker of later writes in the memory of both servers** | A restart of the host and of a server still costs the hashing. |

### The first design, and why it was withdrawn

A progress `(end_offset, sequence)` said that below `end_offset` the replicas differ only where one has a write above `sequence`. Each server
answered that from the sequences of its intent regions. With it, seed 20058319 ended with replicas that differed by 147,456 bytes after a rejoin.
The commit "Withdraw the resync progress that servers kept for a restarted host" has the code.

| Time | Event |
| --- | --- |
| 13.47 s | The target stores write 67109254 at offset 2,080,157,696. The source never stores it, so it stays pending and its blocks stay clean. |
| 13.70 s | The target's server loses power. It mounts again at 14.63 s. |
| 14.68 s | Both servers accept a progress with sequence 67109239 and `end_offset` 2,080,305,152. |
| 15.63 s | Another host takes over, and the write is never acknowledged. |
| 16.30 s | Both servers report no written range. The new owner skips the write's 147,456 bytes below `end_offset`, and the target rejoins. |

**Root cause.** The design asked a server about its past. A mount sets the sequence of every intent region to 0, so a server that restarted *before*
the progress was taken could not report an earlier write above it. The recorder checked only for a restart between taking a progress and sending it.
`ProgressOmitsAPendingWriteThatTheTargetStoredBeforeItsRestart` scripts this, and fails with that code by a scrub mismatch of 4,096 bytes.

Two repairs were considered and not built. The host could wait for `min_clear_sequence`, but the server's answer would still be right only by the host's
timing. The server could refuse a sequence below the highest one of its mount, but a torn overwrite can change data without leaving a sequence.

### Safety of the trackers

A server is now asked only about what it has seen: the writes that started after a message that it holds in memory. No sequence reaches it, and the store is unchanged.

1. A checkpoint starts a tracker with a random id on the source and on the target. It records every write before the store gets it.
2. After both have answered, the host takes a snapshot: the lowest dirty, unverified or unreconciled offset. Below it, the replicas are equal once the writes
   that are outstanding at that instant have succeeded. The rejoin relies on the same invariant.
3. The host confirms the tracker with that offset once those writes have completed and the target has answered everything sent before the snapshot. It does not
   if a write has failed everywhere, or if either stream has ended. Any other write that fails on one of the two ends its stream before it can count as answered.
4. So a block below the offset that neither tracker lists has every write from before the snapshot on both replicas, and no later one on either.

| Case | Why it holds |
| --- | --- |
| A server restarts before step 1 | A write that it stored earlier is either complete, dirty, or pending. A pending one holds up step 3. |
| It restarts later, or its disk is replaced or rolled back | It has no tracker with that id. |
| A confirmation reaches one server only | It states a fact about the tracker, which the other still holds as its candidate. |
| A fenced owner still writes to one replica; any number of later owners | A tracker records every stream, and an open reports it only after the previous stream has drained. |
| The next owner writes before the target opens | The blocks are subtracted only from what it inherited: the intent bitmaps, or the whole volume. A replica that entered the layout after its first write gets no source tracker. |
| Three or four replicas | Trackers are per target. Only those of the committed in-sync set count, whose own differences are unreconciled blocks. |
| A rollback is found later | The host that confirmed may have trusted wrong bitmaps. An uncovered mark ignores the trackers, and the `rolled_back` flag drops them. |
| Release 1.0.0 | Its server reports no tracker. Its host ignores them, and its writes are recorded. |

If any condition fails, the host compares as before.

### Measurements

Real daemons on one machine, with a resync limit of 40 MiB/s. All 256 MiB are allocated on both replicas and dirty. A guest writes up to 100 random 4 KiB blocks
a second until the host is killed with 193-196 MiB copied. Old and new alternated, and each run read all data back from the target alone.

| Code | Hashed after the restart | Copied after it | From the kill to healthy |
| --- | --- | --- | --- |
| Without progress, three runs | 256 MiB each | 57-60 MiB | 8.5, 8.7, 8.4 s |
| Trackers, three runs | 79.6, 72.9, 79.2 MiB | 59-61 MiB | 3.8, 3.7, 4.0 s |
| Trackers, with 1.0.0 as target, source or host; one run each | 256 MiB each | 60-61 MiB | 8.5, 8.6, 8.5 s |

In the scripted restart with 8 of 16 MiB left, the first design hashes 12 MiB, since it reports whole intent regions. It hashes all 16 MiB if its last message reaches one
server only. The trackers stay within 10 MiB in both cases.

### Simulation

| Run | Seeds | Seeds that recorded / used a progress | Failed |
| --- | --- | --- | --- |
| The seeded simulator, from 70,000,001 | 200,000 | 87,549 / 8,863 | 70010926 |
| A temporary generator, from 71,000,001: always server crashes, host crashes or takeovers, and a cause of resyncs, also aimed at confirmations | 100,000 | 76,824 / 25,147 | 71047704 |

The second run also hashed the skipped blocks in half of the resyncs that had any. That checked 23,002 allocated ranges, and none differed.
Neither failure is a difference between replicas. In both, a replacement began just after the 4 s that the run allows for recovery, and aborted the final scrub.
Both had delayed control plane calls, which take up to 5 s, so the likely cause is an outdated heartbeat.

Each of the ten `progress_*` planted bugs fails a test in `resync_progress_test.cc`. 3,000 seeds caught only five: not the one that ignores pending writes, which is the
first design's defect. Two bugs passed the first scripted tests too, and needed their own: a write that fails on the source after a checkpoint, and one that overtakes a checkpoint.

**Limits.** The progress is one offset, so a guest write that overflows the target's credits, or a write that stays pending, keeps the previous tracker in use while its list grows.
A confirmed tracker is one to two intervals old. The interval is 250 ms, and a checkpoint needs no disk I/O. A first test of an interrupted comparison
expected that age and failed: a confirmation also waits for the 2 MiB of hash requests in flight, so at 2 MiB/s the progress is up to 4 MiB old.
