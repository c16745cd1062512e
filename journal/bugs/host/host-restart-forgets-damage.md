# A host restart hid damage, and the only intact copy was deleted

**Found by** an independent model tester of the first fixes to deletion and restore.

**Symptom.** A rebuild passed a damaged sector while the controller was down, and the host restarted. The replaced replica, which had the sector, was deleted when it returned.

**Cause.** The new deletion check trusted that the owner reports all damage, but a mirror knows it only in memory.

**Fix.** If a mirror restarts, is lost, or detaches before it has reported the end of its copy, while a replica is retiring or kept, the leader scrubs the volume before it deletes that replica.

**Rejected.** A scrub before every deletion would double the traffic of each move.

**Cost.** One scrub in that case.

**Test.** `test_damage_that_a_restarted_host_forgot_keeps_the_replaced_replica` in tests/integration/repairs/test_replica_deletion.py, which failed before this fix.
