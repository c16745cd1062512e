# A scrub's result was lost with its controller

**Found by** an independent model tester of the operator's tools.

**Symptom.** The scrub ended, and `last_scrub` stayed empty. A mismatch would have gone unreported.

**Cause.** Only the calling controller got the result.

**Fix.** The host also reports it in its heartbeats, with a sequence by which any controller stores it once.

**Test.** `test_scrub_result_outlives_its_controller` in tests/integration/repairs/test_repair_progress.py, which fails at da9f91e.
