# `declare-lost` counted a replica on a failed disk as the survivor

**Found by** an independent model tester of the operator's tools.

**Symptom.** It printed "No data is at risk" for the only readable copy.

**Cause.** It asked only whether the other replica was in sync.

**Fix.** The survivor must pass `IsReplicaReliable`, as for a deletion.

**Cost.** The command needs `--allow-data-loss` in more situations.

**Test.** `test_declare_lost_lists_a_volume_whose_other_disk_has_failed` in tests/integration/repairs/test_replica_deletion.py, which fails at da9f91e.
