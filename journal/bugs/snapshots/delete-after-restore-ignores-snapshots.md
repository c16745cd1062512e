# After a restore of etcd, a plain `volume delete` deleted a volume with snapshots

**Found by** an independent model tester of restores.

**Symptom.** The command succeeded for an unverified volume whose snapshot was taken after the backup.

**Cause.** It checked the backup's catalog.

**Fix.** It is refused until every replica has been listed or its server is declared lost.

**Cost.** Such a volume needs `--delete-snapshots` even if it has none.

**Test.** `UnverifiedVolumeMayHaveSnapshots` in tests/unit/policy, and `test_volume_that_waits_for_a_server_can_be_deleted_for_good`.
