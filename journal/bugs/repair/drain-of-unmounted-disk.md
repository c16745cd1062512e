# `drain --wait` reported an unmounted disk as drained

**Found by** an independent model tester of the operator's tools.

**Symptom.** It printed "Drained" for a disk that held a last copy.

**Cause.** The live report of an unmounted disk has id 0, for which no replica is counted.

**Fix.** The description uses the id that the disk last had. The wait also fails if the disk at that index is no longer the draining one.

**Test.** `test_drain_of_an_unmounted_disk_waits_for_its_last_copy` in tests/integration/repairs/test_replica_deletion.py, which fails at da9f91e.
