# A second failure during the merge after a power loss lost an acknowledged write

**Found by** a model that read the merger's code, and reproduced in scripted scenarios of the simulator.

**Symptom.** One disk silently lost a write, its peer lacked another, and every node lost power. The guest read old data if the host died again during the merge, if a server
restarted before the merge ended, or if the peer had a read error in that write.

**Cause.** The merge destroyed its own evidence. Its first copy made the target look verified, and removed the target's intact sequence and list of writes. A second mount removed the lists too, since
they came from the journal. And the merger took a read error for permanent damage, which it skips.

**Fix.** Copies have sequence 0, which changes none of that evidence, so the next attach plans the same merge. Checkpoints keep the lists until the replica's next real write. A required
copy waits for the end of a read error.

**Rejected.** Copying without the target's list. If the source is the disk that lost a write, the copy would replace a later, acknowledged one.

**Cost.** New optional fields in the checkpoint. A bad block in such a write makes the attach wait until it is readable, or until `server declare-lost`. If the servers lose power again before
any guest write, the next attach repeats the merge.

**Test.** `InterruptedMergeTest` in tests/unit/mirror/damage_test.cc. Four of its five cases fail without the fix.

## A checkpoint without room for the list (open)

On a disk with `max_replica_count` replicas, a checkpoint lists only the last 13 writes of each. If the peer stored more than that after the lost write, and is mounted twice before the attach, the merge does not
see that write, and the guest reads old data. Each replica then lacks a write and only one of them is listed, so neither is known to be complete. A wait would never end, also after a power loss that lost nothing.
A fix must keep the whole list, in the journal or in a larger checkpoint. It has not been attempted.

**Test.** `test_merge_keeps_a_write_that_the_checkpoint_cannot_list`, expected to fail. `FullCheckpointMergeTest.ListedWriteSurvivesTwoMounts` passes with fewer later writes.
