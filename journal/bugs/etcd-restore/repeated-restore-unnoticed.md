# A restore soon after another went unnoticed (partly open)

**Found by** the simulator, in 3 of 20,000 seeds.

**Symptom.** No restore was recorded if the snapshot was seconds younger than an earlier restore, and no node knew a later revision.

**Cause.** A restore lowers the lead of the Raft index over the revision. Both logs were short, and failed starts of controllers had added entries without a revision to the second.

**Fix.** A controller that detects a new log appends 32 such entries before it stores the lead. The next log must then exceed that margin.

**Cost.** 32 sequential writes to etcd at the first start after a restore.

**Open.** More entries still hide it. A lower Raft term is no evidence, since both logs start at the same term. Treating each start on a short log as an unconfirmed restart was not tried.

**Tests.** `RestoreIsDetectedAfterFailedStarts`; `test_repeated_restore_of_etcd_is_detected_after_many_failed_starts` is expected to fail.
