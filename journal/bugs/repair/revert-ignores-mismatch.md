# The revert of a volume with a mismatch left later data on one replica

**Found by** an independent model tester.

**Symptom.** The revert succeeded, and one replica still returned a block that was written after the snapshot.

**Cause.** A revert copies one replica's changes, which cover another's only if both are equal.

**Fix.** The controller refuses a revert while a mismatch is reported, and the reverter fails on one that appears later.

**Test.** `RevertScenario.RevertIsRefusedIfItIsKnownToFail`.
