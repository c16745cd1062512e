# A read was held for a write that it had not seen (partly open)

**Found by** an independent model tester of recorded requests.

**Symptom.** On a saturated link, about 90 of 3,350 requests waited twice as long as the volume's backlog.

**Cause.** One equal sector counted as evidence that the read contained an unacknowledged write.

**Fix.** One different sector now disproves that, since servers apply a write at once. In one run, 2 of 3,354 requests still exceeded the bound, probably reads that
did see a write, whose acknowledgement queues behind the backlog.

**Test.** `RequestProgressTest.ReadIsNotHeldForAWriteWithOneUnchangedSector`.
