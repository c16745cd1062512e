# A cancelled move left both replicas in one failure domain

**Found by** an independent model tester of the operator's tools, from the code.

**Symptom.** A move's target was lost, and no disk could replace it. The old replica became permanent again although it shared a failure domain with the other one, so the volume counted as healthy and was never moved again.

**Cause.** The cancellation compared server names, and placement compares failure domains.

**Fix.** Both use one function. The old replica stays in the layout as retiring until a disk in another domain can take the copy.

**Cost.** If that replica is stale, it is not resynced meanwhile, as no new one would be placed in that domain.

**Test.** `MoveIsNotCancelledIntoTheFailureDomainOfTheOtherReplica` in tests/unit/policy/repair_planner_test.cc.
