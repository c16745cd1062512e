# Placement did not round sizes up to extents

**Found by** an independent model tester of the store.

**Symptom.** Five volumes that summed to just under the capacity got ENOSPC.

**Cause.** A replica takes whole extents.

**Fix.** Servers report their extent size, and placement rounds each replica up to it.

**Test.** `test_sizes_count_as_whole_extents` in tests/integration/disks/test_overcommit.py, which fails at da9f91e.
