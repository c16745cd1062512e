# A crash during a checkpoint hid a lost write of the extent table

**Found by** an independent model tester of the core.

**Symptom.** A disk lost its writes for 7 s, and its server was later killed during a checkpoint. The disk mounted, the volume was healthy, and reads of an acknowledged write returned zeroes.

**Cause.** The checkpoint stored one lower bound for the sum of all page versions. The pages of the unfinished checkpoint had higher versions, which made up for the page that was too old. The version table of the checksum pages had the same check.

**Fix.** The checkpoint stores a bound for each block of both tables. Cost: about 100 KiB more per checkpoint write on a full disk of 4.6 TB.
A list of only the pages being written was rejected, since it is lost with a damaged checkpoint slot.

**Test.** `DamageTest.PagesOfAnUnfinishedCheckpointDoNotHideALostWriteOfTheTable`, `PageVersionTableTest.PassAfterTheCheckpointDoesNotHideALostWrite`.
