# A detach before the attach had committed left a clean volume unclean

**Found by** an independent model tester of the clients.

**Symptom.** One server was silent, and a migration was abandoned while the destination opened the volume. After the documented `volume detach`, the
resumed source waited for that server without a bound, beside a healthy replica. An attach and a detach within 1.5 s had the same effect.

**Cause.** The grant cleared the clean flag, and a mirror that had committed no record reported no detach.

**Fix.** Such a mirror has acknowledged nothing. If its grant was clean, it reports a detach without a record, and the controller restores the flag. The
stored record keeps its version, so the next attach treats the prepared records on the replicas as a restart of the daemon would.

**Rejected.** Reporting the unchanged set as a new record: after an unnoticed restore of etcd, its version would hide the later records of a silent replica.
Waiting longer for the attach: the survivor may be slow or frozen too.

**Tests.** `test_source_needs_one_server_after_the_destination_is_detached_before_it_serves` in `tests/integration/migration/test_handover_faults.py`, and
`MembershipModelTest.DetachBeforeTheFirstCommitLeavesAVolumeClean`.
