# A server that returned after a recovery brought back deleted and superseded replicas

**Found by** an independent model tester of the restore fixes.

**Symptom.** A volume that was deleted after the recovery returned, and could not be deleted. Superseded replicas were kept for ever, and `salvage --from-lost-replica` preferred them. A replacement server stayed lost.

**Cause.** The search of late servers was new. It matched deletions by name and position, and took every former member for a lost replica.

**Fix.** The event of a deletion has the volume's id. A late replica that was in sync with a current one is merely stale, and lost replicas are ordered by their records. The first rule alone did not fix the salvage. A volume that waits for a server can be deleted, and a lost server whose disks etcd never knew is usable when it registers.

**Test.** `test_server_that_returns_after_the_recovery_leaves_nothing_behind` and `test_volume_that_waits_for_a_server_can_be_deleted_for_good` in tests/integration/cases.
