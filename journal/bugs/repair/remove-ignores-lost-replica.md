# `server remove` ignored kept lost replicas

**Found by** a model reviewer of the code, as a lead.

**Symptom.** A server that had been taken back into use was removed as empty while it held the only copy of some writes.

**Cause.** Only layouts were counted.

**Fix.** The removal is refused unless the server is declared lost.

**Test.** `test_server_with_a_kept_lost_replica_is_removed_only_as_lost` in tests/integration/repairs/test_replica_deletion.py, which fails at da9f91e.
