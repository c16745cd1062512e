# One failed write blocked the reads of its whole extent

**Found by** an independent model tester of the store.

**Symptom.** The disk of a last copy failed the write that completed a sequential overwrite of an extent. Reads of the earlier, acknowledged parts got no answer.

**Cause.** That write's range is widened to the extent, to order it after the staged writes. The check for failed writes used the same range.

**Fix.** A read waits only for the range that a failed write changes. Behind a failed relocation it also checks the earlier writes, which the widened range hides.

**Test.** `WriteErrorTest.FailedRelocationBlocksOnlyTheReadsOfItsOwnRange` and `WriteErrorTest.FailedRelocationDoesNotHideAFailedStagedWrite`.
