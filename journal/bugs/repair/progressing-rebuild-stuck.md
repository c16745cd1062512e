# A steady rebuild of over 30 s counted as stuck

**Found by** an independent model tester of the operator's tools.

**Symptom.** `RESYNC_STUCK` appeared after 30 s. With `rebuild_delay = "20s"`, the replacement was deleted and started again, four times in 170 s.

**Cause.** The watchdog's first period began before the resync, with no remaining bytes, so it could show no progress.

**Fix.** The first resync of a replica starts a new period. Later ones do not, so a target that keeps reconnecting is still found. A copy of under 4 MiB in 30 s still counts as stuck.

**Test.** `test_steady_rebuild_is_not_stuck` in tests/integration/mirroring/test_rebuild_progress.py.
