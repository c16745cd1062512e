# `declare-lost` saw no risk in the only copy of a sector

**Found by** an independent model tester who checked clients' records.

**Symptom.** A temporary read error on the source had made a sector unreadable on both replicas. The source's server was then declared lost without `--allow-data-loss`.

**Cause.** Unreadable sectors counted only against the loss of a stale replica.

**Fix.** They count against the loss of any replica.

**Test.** `LossOfAMemberIsARiskWhileSectorsAreUnreadable` in tests/unit/policy/repair_planner_test.cc.
