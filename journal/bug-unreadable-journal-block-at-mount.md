# One unreadable journal block flagged every replica of a disk

**Found by** the developers, and reproduced by an independent model tester of media faults.

**Symptom.** An unreadable, unused block after the last batch stalled a degraded volume for good. A read error of a few seconds during a mount did the same, or poisoned a payload.

**Cause.** The store alone cannot tell an unused block from a lost batch, and assumed the worst. The mount then discarded the journal at once.

**Fix.** The server reports the doubt in the open reply. A host with the marks of its writes decides by them, and any other host flags the replica, as before. A mount that a read error would cost records is first repeated for 30 s. Cost: a permanently bad journal block delays a mount by that time.

**Test.** `DamageTest.UnreadableBlockAfterTheLastBatchLosesNothing`, `DamageTest.MountKeepsAnUnreadableJournalUnlessItMayDiscardIt`, and the journal tests of tests/integration/cases/test_media_faults.py.
