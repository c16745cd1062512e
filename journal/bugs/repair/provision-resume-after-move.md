# `provision --resume` refused a volume after a drain

**Found by** an independent model tester of the operator's tools.

**Symptom.** It said that a volume which no guest had used was attached before.

**Cause.** It tested the generation, which a repair raises too.

**Fix.** The record tracks whether a guest was ever assigned (`IsVolumeUnused`).

**Test.** `test_provision_resumes_after_a_move_but_not_after_a_guest` in tests/integration/repairs/test_repair_progress.py, which fails at da9f91e.
