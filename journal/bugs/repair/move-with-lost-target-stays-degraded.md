# A move whose target was lost stayed degraded

**Found by** the developers, from the code.

**Symptom.** The target died after the old replica had left the in-sync set, and no disk had room for another.

**Cause.** A move was cancelled only in favour of an in-sync replica.

**Fix.** A reachable stale replica stays too, and is resynced, if the target is unreachable.

**Test.** `MoveIsCancelledIfItsTargetIsLostAfterTheOldReplicaLeftTheSet` in tests/unit/policy/repair_planner_test.cc.
