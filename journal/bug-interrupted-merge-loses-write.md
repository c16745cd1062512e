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
