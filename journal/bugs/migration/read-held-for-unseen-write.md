# A read was held for a write that it had not seen

**Found by** an independent model tester of recorded requests.

**Symptom.** On a saturated link, about 90 of 3,350 requests waited twice as long as the volume's backlog.

**Cause.** One equal sector counted as evidence that the read contained an unacknowledged write.

**Fix.** One different sector now disproves that, since servers apply a write at once. That left 2 to 4 of 3,400 requests above the bound. The guess that they had seen a write was wrong: any later pending write excused a different sector,
even if the read did not contain that write either. The sector must now equal the later write. In three runs, no request then exceeded the bound.

**Test.** `RequestProgressTest.ReadIsNotHeldForAWriteWithOneUnchangedSector`, and the test after it.
