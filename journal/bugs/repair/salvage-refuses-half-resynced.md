# `declare-lost` and `volume salvage` pointed to each other

**Found by** an independent model tester who followed leads from the code.

**Symptom.** The salvage was refused because a half-resynced replica counted as in sync.

**Cause.** etcd had missed the ejection, and the detach erased the host's report of it.

**Fix.** The salvage reads the records on the servers, as an attach does.

**Test.** `test_salvage_copies_a_half_resynced_replica_that_etcd_has_as_in_sync` in tests/integration/repairs/test_salvage.py, which fails at da9f91e.
