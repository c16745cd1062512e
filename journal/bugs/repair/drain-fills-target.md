# A drain filled its target disk

**Found by** a second independent model tester of the operator's tools.

**Symptom.** A copy of 129 MiB went to a disk with 86 MiB free, and another volume lost its replica there.

**Cause.** Placement looked only at the present fill.

**Fix.** Servers report each replica's allocated space. On an overcommitted disk, a copy and the other unfinished ones must fit within 95%.

**Cost.** About 7 bytes per replica in each server record.

**Test.** `test_drain_does_not_fill_its_target` in tests/integration/repairs/test_repair_progress.py, which fails at da9f91e.
