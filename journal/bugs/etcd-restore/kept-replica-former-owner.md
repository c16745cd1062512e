# A former owner kept access to a kept lost replica

**Found by** an independent model tester of the access guards.

**Symptom.** 20 s after a lost server had returned, the former owner read and overwrote its replica.

**Cause.** Heartbeat replies carried the grants of the volumes with a replica of that server in their layout only.

**Fix.** The index of a server's volumes includes the replicas that are kept outside the layout.

**Test.** `test_kept_lost_replica_refuses_the_former_owner` in tests/integration/security/test_former_owners.py, which fails at da9f91e.
