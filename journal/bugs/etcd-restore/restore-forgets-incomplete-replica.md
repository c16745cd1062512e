# After a restore, a salvage copied a nearly empty replacement

**Found by** an independent model tester of restores.

**Symptom.** Data from before the ejection read as zeroes in the salvaged volume.

**Cause.** The verification cleared the list of incomplete replicas.

**Fix.** It keeps the list, and labels flag incomplete replicas. A salvage also ranks its sources by what their servers store.

**Test.** `test_salvage_does_not_copy_an_incomplete_replacement` in tests/integration/etcd_restore/test_restore_replicas.py.
