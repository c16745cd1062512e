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

## A checkpoint without room for the list

**Symptom.** On a disk with `max_replica_count` replicas, a checkpoint listed only the last 13 writes of each. If the peer had stored more than that after the lost write, and was mounted twice before the attach,
the merge did not see that write, and the guest read old data.

**Cause.** Every replica had an equal share of the checkpoint, less the largest possible metadata, and the merge could not tell a truncated list from a complete one.

**Fix.** The lists get the checkpoint's free space before the intent, which can be widened safely. On a disk of 4 GiB or more that is about 300,000 writes, more than its journal holds with payloads. If they still do not fit, only the
longest are truncated, and flagged. The attach keeps no remounted replica that may lack a write of the truncated part, and names it in its wait reason.

**Rejected.** Inferring the truncation from the list's base sequence. An ordinary checkpoint can also raise that above the intact sequence, so attaches after a harmless power loss would wait.

**Cost.** One optional field in the checkpoint and in the open reply. After a truncation, the attach waits for `server declare-lost`, also if nothing was lost.

**Test.** `FullCheckpointMergeTest.ListMayExceedTheShareOfItsReplica` and `OverflowingCheckpointMergeTest` in tests/unit/mirror/damage_test.cc.
