# A resync still made an intact sector of zeroes unreadable

**Found by** an independent model tester of the data loss fixes.

**Symptom.** As in [the first bug](resync-overwrites-intact-sector.md), with a sector of zeroes and a host restart.

**Cause.** That fix took a target sector that reads as zeroes, or is damaged, for one without data.

**Fix.** Only a replica that was never in sync can count as empty. Servers report that in the open reply.

**Test.** `DamageTest.WrittenZeroesOnTheTargetCountAsData`.
