# A salvage or a move ignored `overcommit_ratio`

**Found by** an independent model tester of the operator's tools; a second one found the same for a drain beside a creation.

**Symptom.** With the ratio 1, another volume got ENOSPC.

**Cause.** Neither a salvage nor the leader's moves reserved their space.

**Fix.** Every new replica goes through `ReplicaReserver`.

**Cost.** A salvage can require moving other volumes first.

**Test.** `test_salvage_stays_within_the_limit` in tests/integration/disks/test_overcommit.py, which fails at da9f91e.
