# A snapshot's only copy outside the layout was never copied

**Found by** the simulator, in seed 5300006952; it was a known issue of 3.0.0.

**Symptom.** The snapshot kept one copy permanently, and could not be reverted to.

**Cause.** An owner reads only the replicas of the layout, and no step returned a kept replica to it.

**Fix.** The leader returns it as a retiring replica once it is readable and a slot is free, and logs `replica_returned`.

**Cost.** It holds the spare slot until the backfill has ended.

**Test.** `OnlyCopyOutsideTheLayoutIsBackfilledWhenItsServerReturns` in tests/unit/policy.
