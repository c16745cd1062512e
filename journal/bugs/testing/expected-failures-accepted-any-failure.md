# Expected failures accepted any failure

**Found by** an independent review of the checks.

**Symptom.** A test with the mark `known_bug` also passed CI if its bug was fixed, if a wait was ten times as long, or if the simulator reported wrong data.

**Cause.** The mark accepted every `PromiseViolation` and every pass, `run_disabled_test` raised one for any exit status but 0, and two checks joined several promises.

**Fix.** A mark lists the messages of its failure and bounds their figures, and only a declared race may pass. `run_disabled_test` reports each failed assertion, and `check_promises` each failed promise.

**Test.** `tests/integration/tools/test_known_bug_mark.py`.

**Not done.** The simulator stops at its first violation. So the waits of `HungWriteAfterTwoPausesIsEjectedInTime` and `OpenTakesSeveralSlowRoundTrips`, and the excess of
`ReadsThroughManyLayersStayWithinBackgroundLimit`, are matched by kind but not bounded.

**Two bounds came from one seed.** Changes of the store shifted the random stream, and two cases left their bounds. Over 80 seeds, the releases do not differ beyond the standard error, and 3.0.0 leaves the same bounds.
Those bounds are now the worst figures of 3.0.0.

| Mean (maximum) per request, at the highest load | 3.0.0 | 3.1.0 | Old bound |
| --- | --- | --- | --- |
| `work-two-disks`, messages | 2.48 ± 0.03 (3.10) | 2.51 ± 0.04 (3.45) | 3 |
| `work-two-disks`, KiB of messages | 23.6 ± 0.3 (29.5) | 23.8 ± 0.4 (32.7) | 29 |
| `work-cpu`, hedges | 0.021 ± 0.001 (0.06) | 0.020 ± 0.002 (0.07) | No rise |

**Other seeds.** These tests were said to pass only with their committed seed. Each was run with an offset added to the seed of `World`:

| Test | Failing seeds |
| --- | --- |
| `EqualSharedLimitsUnderLag` | 1 of 60. Ten further seeds are now an expected failure. |
| `HoldsDoNotGrowAfterLateWrites` | 0 of 30 |
| `LaggingServerWithHalfTheCpuStays`, `ManyDisksShareAVeryLowLimit`, `AttachWaitsIfTheListIsTruncated` | 0 of 20 each |
| `thaw-overload`, which no test ran | 5 of 6 healed in 130-440 s instead of 120, and one of them ejected a healthy replica. It is now an expected failure. |
