# A resize ignored a retiring replica's space

**Found by** an independent model tester who followed leads from the code.

**Symptom.** A resize during a move filled the old disk at `overcommit_ratio = 1`.

**Cause.** Only the replicas that stay were checked, but a retiring one gets every write.

**Fix.** All replicas of the layout are checked and reserved.

**Test.** `test_resize_counts_a_retiring_replica` in tests/integration/disks/test_overcommit.py, which fails at da9f91e.
