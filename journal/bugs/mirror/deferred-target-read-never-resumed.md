# A rebuild past a damaged sector could stop for good

**Found by** the simulator, in 1 of 2,000 seeds with media faults forced.

**Symptom.** A new replica stayed in its resync, with no request outstanding. It was a regression of [an earlier fix](resync-overwrites-intact-sector.md).

**Cause.** A copy that waited to read its target was resumed only by starting new copies, and a pending comparison prevented that until all copies had ended.

**Fix.** Each wake-up resumes such copies.

**Test.** That seed, 20847, passes with the fix. Seeds shift with other changes, and no scripted test exists.
