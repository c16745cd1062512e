# `declare-lost` counted a replica on the lost server as the survivor

**Found by** an independent model tester of the operator's tools.

**Symptom.** With both in-sync replicas on one server, it printed "No data is at risk".

**Cause.** Each replica was assessed alone, and `VOLUME_DEGRADED` counted replicas.

**Fix.** All replicas of the server are assessed together, and the check counts servers.

**Test.** `test_declare_lost_lists_a_volume_with_both_replicas_on_the_server` in tests/integration/repairs/test_replica_deletion.py, which fails at da9f91e.
