# Expected failures accepted any failure

**Found by** an independent review of the checks.

**Symptom.** A test with the mark `known_bug` also passed CI if its bug was fixed, if a wait was ten times as long, or if the simulator reported wrong data.

**Cause.** The mark accepted every `PromiseViolation` and every pass, `run_disabled_test` raised one for any exit status but 0, and two checks joined several promises.

**Fix.** A mark lists the messages of its failure and bounds their figures, and only a declared race may pass. `run_disabled_test` reports each failed assertion, and `check_promises` each failed promise.

**Test.** `tests/integration/tools/test_known_bug_mark.py`.

**Not done.** The simulator stops at its first violation. So the waits of `HungWriteAfterTwoPausesIsEjectedInTime` and `OpenTakesSeveralSlowRoundTrips`, and the excess of
`ReadsThroughManyLayersStayWithinBackgroundLimit`, are matched by kind but not bounded.

**Other seeds.** These tests were said to pass only with their committed seed. Each was run with an offset added to the seed of `World`:

| Test | Failing seeds |
| --- | --- |
| `EqualSharedLimitsUnderLag` | 1 of 60. Ten further seeds are now an expected failure. |
| `HoldsDoNotGrowAfterLateWrites` | 0 of 30 |
| `LaggingServerWithHalfTheCpuStays`, `ManyDisksShareAVeryLowLimit`, `AttachWaitsIfTheListIsTruncated` | 0 of 20 each |
| `thaw-overload`, which no test ran | 5 of 6 healed in 130-440 s instead of 120, and one of them ejected a healthy replica. It is now an expected failure. |
