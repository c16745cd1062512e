# A snapshot that was deleted after a restore of etcd returned

**Found by** an independent model tester of the orders for snapshots.

**Symptom.** A snapshot was newer than the backup of etcd, and a server was down during the restore. After its replica was rebuilt, `snapshot delete` succeeded. When the server returned, the snapshot was listed and copied again.

**Cause.** While a replica was unlisted, the deletion of an adopted snapshot did not close its request, since another cut of it may be the valid one. Its tombstone waited only for the replicas in the layout. Nothing else recorded the deletion.

**Fix.** Such a deletion records the snapshot's id in `SnapshotCatalog.closed_snapshot_ids`, and no copy with that id is adopted. Keeping the tombstone instead would count against the limit of 250 snapshots while the server is absent.

**Test.** `SnapshotCatalogTest.ReplicaThatARestoreHasMissedRevivesNoDeletedSnapshot`.

**Cost.** A new optional field with the last 256 such ids, or 2 KiB. An earlier deletion can still be undone.
