# One bad range could destroy both copies of the version table

**Found by** an independent model tester of the store, from the code.

**Symptom.** On a disk under about 8 GiB, 64 KiB of damage flagged every replica as rolled back.

**Cause.** The second copy followed the first directly, and a small disk's table has only a few blocks.

**Fix.** The second copy starts in six unused blocks of the header, which cover 3 GiB of data, and continues in the highest unused blocks of the reserved area. The copies of a block are at least 384 KiB apart. Format 4 was not released, so its fixture was changed.

**Test.** `ReservedAreaTest.CopiesOfTheVersionTableAreFarApartAndDoNotOverlap`, `StoreImageTest.Format4SurvivesTheLossOfARangeAroundEitherVersionTable`.
