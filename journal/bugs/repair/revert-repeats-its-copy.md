# A revert that ended between two calls started again

**Found by** an independent model tester.

**Symptom.** A revert wrote its changes up to five times.

**Cause.** The leader's call expires after 5 s, and the reverter gave its result only to that call.

**Fix.** The reverter keeps the result for as long as the layout names the same revert. `revert_sequence` tells a repeated revert from the failed one.

**Test.** `SnapshotScenario.FinishedRevertRepeatsItsResultWithoutACopy`.
