# A restore of etcd left a deleted snapshot listed without a copy

**Found by** an independent model tester.

**Symptom.** It stayed degraded, and its name was refused.

**Cause.** Only the verification dropped snapshots without holders, and one server was down then.

**Fix.** The first complete listing after a restore drops them too.

**Test.** `RestoreDropsADeletedSnapshotOnceItsLastHolderAnswers`.
