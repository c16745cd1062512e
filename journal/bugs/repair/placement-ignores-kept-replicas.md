# Placement ignored replicas outside layouts

**Found by** an independent model tester who followed leads from the code.

**Symptom.** A new volume filled a disk that kept a lost replica.

**Cause.** Only layouts were counted.

**Fix.** `Placer::GetProvisionedBytes` counts kept, orphaned and pending replicas too.

**Test.** `test_placement_counts_a_kept_lost_replica_and_then_its_orphan` in tests/integration/disks/test_overcommit.py, which fails at da9f91e.
