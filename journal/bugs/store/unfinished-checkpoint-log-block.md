# A mount loaded the log block of an unfinished checkpoint

**Found by** reading the code, and reproduced in a unit test.

**Symptom.** After a crash in a checkpoint and one lost write in the next mount, a sector that was intact read as damaged. Had its own write been lost too, it would have returned old data.

**Cause.** Both checkpoints wrote a block of the checksum log under the same number, so both versions were valid, and the copy that was read last won.

**Fix.** The checkpoint lists 32 bits of each block's checksum. The search for similar faults found that a mount which met a destroyed log block forgot that if it crashed between its two commits. The first commit now records the loss.

**Test.** `DamageTest.LogBlockOfAnUnfinishedCheckpointIsNotLoaded` and `DamageTest.LossOfALogBlockStaysKnownIfItsMountCrashes`.
