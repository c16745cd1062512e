# A salvage refused the only replica left

**Found by** an independent model tester who followed leads from the code.

**Symptom.** A replacement with 22 of 32 MiB gave "no reachable replica to salvage".

**Cause.** Unfinished replacements were excluded.

**Fix.** They rank last instead.

**Test.** `test_salvage_copies_a_half_rebuilt_replica_if_no_other_is_left` in tests/integration/repairs/test_salvage.py, which fails at da9f91e.
