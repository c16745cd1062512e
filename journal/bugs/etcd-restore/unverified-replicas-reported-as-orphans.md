# The replicas of an unverified volume were reported as orphans

**Found by** an independent model tester of the restore fixes.

**Symptom.** `REPLICAS_ORPHANED` advised to delete a live volume's replicas, for up to 30 minutes after the recovery.

**Cause.** A record that is made from a label names no replica until it is verified.

**Fix.** No replica of an unverified volume is an orphan.

**Test.** `test_failed_takeover_keeps_the_awaited_owner` in tests/integration/etcd_restore/test_restore_hosts.py.
