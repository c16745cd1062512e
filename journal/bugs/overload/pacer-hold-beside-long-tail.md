# A write that was held for a resync's target waited over 2 s beside a source with a long tail

**Found by** an intermittent failure in CI. The test then failed in 3 of 24 concurrent runs, and on e414c31 in 8 of 32 under more load.

**Symptom.** With a source whose operations take up to 900 ms and a slower target, a write waited 2 s.

**Cause.** There were two. The hold of 900 ms assumed that the source needs at most 1 s, but traces showed writes of up to 1.32 s, probably two slow operations in sequence. And after such a write, the pacer counted the writes that it held itself as a queue on the source, and allowed holds of six times the latency.

**Failed attempt.** With only the second cause fixed, 2 of 32 runs failed.

**Fix.** Only writes in flight are evidence of a queue. A hold leaves time for twice the source's recent peak latency, and lasts at least 300 ms. 40 of 40 runs then passed.

**Cost.** Beside such a source, a guest is slowed less, so a resync to a slower target can take longer.

**Test.** `test_slow_resync_target_holds_no_write_past_the_bound` in `tests/integration/overload/test_request_progress.py`, unchanged. `SourceTailTest` in `tests/unit/mirror/resync_pacing_test.cc` is deterministic: its two cases wait 2.2 s and 7.9 s without the fix. Only the first cause is tested alone, since the shorter hold hid the second in every scenario that was tried.

**A wrong test.** `HoldLeavesTimeForTheTail` began to fail after an unrelated change, and then failed with 18 of 24 other seeds. Its warm-up of 3 s usually ended during the source's first operation of 1.2 s, which no pacer can foresee, and which exceeds
the 1 s of a healthy source. The warm-up now lasts until that reply. With the same limit, 21 of 21 seeds pass, and 6 of 6 fail without the fix. The other case fails with 1 of those 21 seeds, at 2.07 s, which is not diagnosed.

**Partly open.** The integration test failed in one of three full runs. In 40 concurrent runs of its workload, the longest wait exceeded 2 s in 2 of 20 with 3.0.0 (2.25 and 2.39 s), and in 4 of 20 with 3.1.0 (2.21 to 6.61 s).
The other runs waited 1.2 to 1.4 s. The cause is unknown, and no fix was tried. The test is unchanged and still required.
