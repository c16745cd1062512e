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

## Progress across a restart of the host (withdrawn)

The design below was built and withdrawn before any release. With it, seed 20058319 ended with replicas that differed by 147,456 bytes after a
rejoin. It saved only repeated hashing. The code is in [experiments/resync_progress](../experiments/resync_progress/README.md).

**Problem.** The dirty map dies with the host. The next owner compared both intent bitmaps in full, at the background limit,
so it hashed everything that had been copied. An offset alone is not enough: guests keep writing below it, the target gets those
writes without being waited for, and the source's intent bits there are already set.

| Option (compared by reasoning; only the last was built) | Against |
| --- | --- |
| An offset in the state file | It is lost with the machine, and cannot name the writes in flight without a store on every write. |
| Require the target for writes below the offset | A guest would wait for the target. |
| Clear the finished intent bits on both replicas | The source's bitmap also serves other stale replicas, and is durable, so a mistake is too. A server of release 1.0.0 would ignore a range in `ClearIntent` and clear everything. It does not help a rebuild, which compares the whole volume. |
| An offset in the target's metadata | After a mount the sequences of the intent regions are gone, so it is of no more use than one in memory. |
| **An offset and a write sequence in the memory of both servers** | A restart of the host and of a server still costs the hashing. |

**Safety.** A progress `(end_offset, sequence)` says that below `end_offset` the replicas differ only where one of them has a write above
`sequence`.

1. The host takes the lowest dirty, unverified or unreconciled offset and its completed sequence at one instant. It sends them once the
   target has answered everything that was sent before that instant, and only on the same two streams.
2. Each server sets the sequence of the intent regions that have no higher write to 0. Any later write, of any owner, makes it non-zero.
   An open reports those regions. So nothing depends on sequences growing from one owner to the next.
3. A clear of the intent, or a `rolled_back` flag, drops the progress. A restart of the server does too, which covers every replaced disk.
4. The next owner needs the same random id from both servers, and the source in its committed set. It subtracts the part only from what it
   inherited: the intent bitmaps, or the whole volume. What the target misses after the attach is in other sets.

If any condition fails, the host compares as before. The intent bitmaps and every stored format are unchanged.

**Limits.** A source keeps the progress of one target. One guest write that overflows the target's credits holds the offset
until the copier's next pass.

**Wrong guess.** The first tests allowed for the age of the progress and the copies in flight only. The region that is being copied
always has a later write, so up to 4 MiB more are compared.

**Root cause of seed 20058319.** Step 2 of the safety argument is false for a server that restarted *before* the progress was taken. A mount
sets the sequence of every intent region to 0, so the server cannot report an earlier write whose sequence is above the progress.
`ProgressRecorder` checked only for a restart between taking a progress and sending it.

| Time | Event |
| --- | --- |
| 13.47 s | The target stores write 67109254 at offset 2,080,157,696. The source never stores it, so it stays pending and its blocks stay clean. |
| 13.70 s | The target's server loses power. It mounts again at 14.63 s. |
| 14.68 s | Both servers accept a progress with sequence 67109239 and `end_offset` 2,080,305,152. |
| 15.63 s | Another host takes over, and the write is never acknowledged. |
| 16.30 s | Both servers report no written range. The new owner skips the write's 147,456 bytes below `end_offset`, and the target rejoins. |

In this seed the replicas differ by an unacknowledged write, so reads of those blocks depend on the replica. An untested fix is to take a
progress only once the completed sequence has reached `min_clear_sequence`.

**The code without the feature is not affected**, by reading. The next owner compares the target's whole durable intent, which contains that write.
The only other user of a region's sequence is the clear of the intent. Each opened stream raises `min_clear_sequence` to the last submitted
write, and `IntentCleaner` sends no clear until that write and all earlier ones have completed. The clear travels on the stream, so it
cannot reach a later mount.
