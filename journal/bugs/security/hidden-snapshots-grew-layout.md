# A host grew a layout until no host accepted it

**Found by** an independent model tester.

**Symptom.** After 5,000 hidden snapshots, every attach failed with "invalid serialized_size".

**Cause.** Each unknown hidden copy added a tombstone, and only an owner's acknowledgement removed one.

**Fix.** The leader deletes such copies without a tombstone. A layout with over 750 drops those that no replica has, whatever its owner does.

**Test.** `HiddenCopiesAreDeletedWithoutGrowingTheLayout`.
