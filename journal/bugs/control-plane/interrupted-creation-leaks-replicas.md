# An interrupted creation or move left its replicas

**Found by** the developers, as a documented limit.

**Symptom.** Empty replicas counted against the overcommit limit until `server delete-orphans`.

**Cause.** A replica exists before etcd names it, and nothing told it from an orphan with data.

**Fix.** The audit deletes an orphan that no host has opened, if it is a replacement or its label shows no commit. It first excludes a late commit, by an entry in the log of deletions or a new layout revision. The copy of an interrupted salvage has data, and stays an orphan.

**Test.** `test_interrupted_creation_leaves_no_replica` and `test_interrupted_move_leaves_no_replica` in tests/integration/control_plane/test_late_calls.py, and `CreationThatOutlastsAReplicaIsNotCommitted`.
