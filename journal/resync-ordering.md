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
