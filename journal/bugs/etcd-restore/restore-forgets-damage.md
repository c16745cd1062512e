# A restore forgot damage, and the only good copy was deleted

**Found by** an independent model tester of the restore fixes.

**Symptom.** A replica that was kept for an unreadable sector or a mismatch was removed seconds after a restore.

**Cause.** Only etcd knew of the damage.

**Fix.** Labels flag both kinds. The extent is not stored, so it shows as one sector until the next scrub.

**Test.** `test_damage_that_keeps_replicas_from_deletion_is_remembered` in tests/integration/etcd_restore/test_restore_replicas.py.
