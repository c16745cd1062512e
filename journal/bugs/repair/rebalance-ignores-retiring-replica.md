# A rebalance ignored a retiring replica's space

**Found by** a second independent model tester of the operator's tools.

**Symptom.** It provisioned 300 MiB on 215 MiB at `overcommit_ratio = 1`.

**Cause.** It subtracted retiring replicas from the topology that also decides capacity.

**Fix.** It subtracts them only from the shares that it balances.

**Test.** `RebalanceTest.RetiringReplicaStillTakesItsSpace` in tests/unit/policy/placement_test.cc.
