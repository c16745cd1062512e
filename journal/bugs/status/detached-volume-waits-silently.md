# A detached volume kept one copy, and status said to wait

**Found by** an independent model tester of the operator's tools.

**Symptom.** After a forced detach or a restore of etcd, one server returned with a blank disk. The rebuild never started, and `volume show` gave no reason.

**Cause.** The attach for the repair must wait, since the missing replica may have had the latest writes. Only a stalled volume stated its reason, and a volume without an owner is not stalled.

**Fix.** Such a volume names the server and the remedy, by the same rule that holds back the repair.

**Test.** `UncleanVolumeNamesTheReplicaThatItsRebuildWaitsFor` in tests/unit/policy/health_test.cc.
