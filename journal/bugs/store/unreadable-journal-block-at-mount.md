# One unreadable journal block flagged every replica of a disk

**Found by** the developers, and reproduced by an independent model tester of media faults.

**Symptom.** An unreadable, unused block after the last batch stalled a degraded volume for good. A read error of a few seconds during a mount did the same, or poisoned a payload.

**Cause.** The store alone cannot tell an unused block from a lost batch, and assumed the worst. The mount then discarded the journal at once.

**Fix.** The server reports the doubt in the open reply. A host with the marks of its writes decides by them, and any other host flags the replica, as before. A mount that a read error would cost records is first repeated for 30 s. Cost: a permanently bad journal block delays a mount by that time.

**A gap in that fix.** It counted only the block directly after a batch. But batches complete in any order, so an acknowledged one can follow unwritten blocks.
An independent model tester found this with new seeds of the misaligned crash test, in 2 of about 2,000: the mount discarded such a batch, with no retry and no flag, so only the write marks revealed it.
Now every unreadable block outside the batches of a segment in use counts, which widens the cost to the unused part of those segments.

**Test.** `DamageTest.UnreadableBatchAfterAnUnwrittenOneIsNotDiscardedSilently`, `DamageTest.UnreadableBlockAfterTheLastBatchLosesNothing`, `DamageTest.MountKeepsAnUnreadableJournalUnlessItMayDiscardIt`, and the journal tests of tests/integration/disks/test_media_faults.py.
