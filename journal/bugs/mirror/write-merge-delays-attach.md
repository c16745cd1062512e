# After a power loss, the merge of journaled writes delayed the attach

**Found by** an independent model tester of that merge.

**Symptom.** If the host and both servers lost power, the attach waited indefinitely for a frozen, unreadable or read-only disk. After a resync of 2,000 blocks it waited 22.6 s on healthy 5 ms disks. da9f91e answers in at most 3 s.
If the disk with the later journal failed reads, its healthy peer was ejected and the guest got EIO.

**Cause.** `RecentWriteMerger` had no deadline, and copied one range at a time. A resync's copies carry the latest write's sequence, so it took them for writes that their source lacks. The attach ranked the replicas by their journals alone.

**Fix.** Only a write above the target's intact sequence is required. A lower one is skipped if the target lists its sequence, and otherwise gets 1 s. It does not matter which of two such
records is the copy, since the rejoin's marks cover the original. Copies run 64 at a time. A read-only target gives way to a peer whose missing writes are all listed. A replica must answer a read before it displaces an open peer.

Its reads are guest traffic: as background traffic they waited seconds for the limit, as another independent model tester showed (`LowBandwidthMergeTest`).

**Rejected.** Completing the lower replica in every case: after a crash in that merge it looks verified, and would displace the complete one.

**What still waits.** A write that only an unreadable disk has, beyond the end of its peer's intact journal. A peer that never got it holds the same bytes as one that acknowledged and lost it, so serving would be a guess.

Seed 9111777 at b4fdcdb, with power losses forced, is that wait with a permanent bad block. It stops the whole volume, though only that write's sectors are in doubt (`test_bad_block_in_a_merged_write_delays_no_other_sector`, expected to fail).
Two ways to serve the rest were rejected unbuilt. Making those sectors unreadable on the peer destroys both versions if the error ends later. Keeping only the damaged replica gives EIO for its other bad blocks, of which that seed had several,
and its peer cannot rejoin. `declare-lost` ends the wait, but only after the server is stopped (`DeclarationOfLossEndsTheWaitForABadBlock`).

**Test.** tests/integration/mirroring/test_attach_after_power_loss.py, and the last four tests of `NewestWriteDamageTest`.
