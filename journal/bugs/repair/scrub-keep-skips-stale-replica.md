# `scrub --keep` cleared a mismatch without the replica that differed

**Found by** an independent model tester.

**Symptom.** With three replicas, the operator stopped the suspect server and kept another. The mismatch was cleared, and the rejected version was served after the rejoin.

**Cause.** Any scrub with a kept replica cleared the mismatch, and it continued when the kept replica was ejected.

**Fix.** The mismatch stays while a skipped replica can rejoin. Such a scrub also rewrites the listed ranges, so that every stale replica gets the kept version. An ejection aborts it, and a rejoin restarts its comparison.

**Test.** `ScrubResultTest.KeptReplicaClearsNoMismatchWhileAnotherCanRejoin`.
