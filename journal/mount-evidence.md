# What a mount may decide on

**Problem.** Independent model testers lost data in four ways that had one shape: a mount lacked a block, took that for "nothing was there", and overwrote the rest. The blocks were a checkpoint slot, both slots,
a marker and the remap table. Release 3.0.0 waited only for the read errors on a list of known cases.

**Rules.**

1. No write depends on a checkpoint until both slots have it. One bad slot then loses nothing.
2. A write that replay cannot undo names the checkpoint that it follows. Those are the extent table's sectors and the removal of a merged layer. An older checkpoint flags every replica.
3. A read error stops the mount before its first write, unless the checkpoint verifies another copy of the block, or the mount can do without it.

| Option | Result |
| --- | --- |
| Keep the intermediate commit in one slot, and only detect its loss | Saves one durable write per checkpoint. But one flipped bit after a crash would flag a whole disk, and a permanently bad slot would still poison split blocks. Rejected on paper. |
| Put the checkpoint's number in the stored mark | The mark follows 50 to 500 ms later, so it misses the crashes that matter. It would also flag disks whose journal replays correctly. Rejected on paper. |
| Wait for every read error | A bad, unused marker would delay every mount by 30 s. Scanning its segment needs no wait. |
| Read each slot back | A cache can answer the read, and it misses a later reversion. |

The loss of both slots under a list of split blocks, without a change of the table, flags nothing. Those blocks fail their checksums, and are [reported](bugs/store/poison-not-reported.md) and repaired.

**The systematic test.** `MetadataFaultTest` crashes after each write of a checkpoint, with and without a power loss. It then makes each metadata block, and all copies of each structure, unreadable for one mount,
outdated or flipped. A read error must leave correct data and no flag. So must one corrupt copy of a structure that has two. Any other fault may flag the replica, refuse the disk or report damage. It takes 3 s.
All three kinds of fault fail it on release 3.0.0. With the three rules it found one more gap: the loss of both slots of the remap table went unnoticed until a checkpoint had counted the move.

**The extra round showed in the simulator.** In seed 119 with snapshots, a write waited over 2 s. A disk with a small journal took 300 ms per operation, so its checkpoints limited its rate, and the host excused the queue
instead of ejecting it. That late ejection is an older open bug: with a burst forced in 4,000 seeds, 3 failed before this change and 1 after it. Other changes have since altered the seed's run, and the bug remains.

| Tried, and dropped | Result |
| --- | --- |
| Hand out a small journal in finer steps | The seed still failed, since the rate stayed the same. |
| Write up to 16 table pages durably, which saves a flush | It restores the former number of rounds. But the seed passed without it by then, and seed 1364 had a late ejection with it. |

**Not shown.** The lead of a lost checkpoint in a merge gave no wrong data in three scripted attempts, although the mount accepted the old checkpoint. It is now flagged regardless.
