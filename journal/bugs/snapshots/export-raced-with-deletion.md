# An export and a deletion both succeeded

**Found by** an independent model tester.

**Symptom.** The deleted data stayed served, and no list showed it.

**Cause.** The deletion looked for exports in a cache, and the export never compared its source's record.

**Fix.** After its commit, an export changes the source's record, or fails if the snapshot is gone. A deletion synchronizes the cache inside its transaction. The leader deletes a detached export without a source.

**Test.** `test_export_fails_if_its_snapshot_is_deleted_meanwhile`.

**Cost.** One more etcd request for each export and each deletion.
