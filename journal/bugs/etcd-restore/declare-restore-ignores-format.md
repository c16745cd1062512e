# `declare-restore` wrote despite an unknown format version

**Found by** an independent model tester of guards.

**Symptom.** The command succeeded and changed the cluster's record.

**Cause.** It bypassed the check that every other write passes.

**Fix.** It makes that check.

**Test.** `test_declaration_writes_nothing_beside_an_unknown_format_version` in tests/integration/etcd_restore/test_restore_detection.py.
