# A restore forgot an ejection that only a stalled owner knew

**Found by** an independent model tester of the operator's tools.

**Symptom.** The survivor of an ejection that the snapshot lacked was down. After its `declare-lost`, the ejected replica served old data, although the owner had reported it as stale throughout the recovery. If the survivor returned instead, the guest waited for good.

**Cause.** The recovery took staleness only from the records on the replicas, and a verification that waited stored nothing that an owner had said.

**Fix.** Each attempt stores the owner's set in `owner_membership`, if no found record has its last ejection. A replica outside that set is stale until an owner reports a record. It is no survivor for a declaration of loss, and if the whole set is given up, it is kept for a salvage.

**Rejected.** Removing that replica from the rebuilt set is unsafe, since a silent server may hold its uncommitted rejoin.

**Test.** `StalledOwnerTest` in tests/unit/policy/restore_scenario_test.cc.
