# `declare-restore` brought back snapshots from a lost replica

**Found by** an independent model tester.

**Symptom.** Deleted snapshots were listed again as degraded.

**Cause.** The verification adopted from every stored replica, and no deletion reaches a lost one.

**Fix.** A replica that the backup already has as lost adds no snapshot.

**Test.** `RestoreAdoptsNothingFromAReplicaThatWasLostBefore`.
