# A restore adopted whatever an owner claimed

**Found by** an independent model tester, from the code.

**Symptom.** Not run on real processes. The owner in the snapshot could claim generation 2^64-1, a later assignment than its successor's, or another volume's replica.

**Cause.** An assignment in the snapshot counted as proof of the whole attachment.

**Fix.** An attachment counts only if the latest grant names its host, its generation is at most that grant's, and its numbers and replicas are valid.

**Test.** `OwnerCannotClaimAGenerationWithoutAGrant` and `OwnerInTheSnapshotCannotDisplaceTheHolderOfALaterGrant` and `OwnerCannotClaimTheReplicaOfAnotherVolume` in tests/unit/policy/restore_test.cc.
