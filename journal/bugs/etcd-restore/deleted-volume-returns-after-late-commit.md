# A late etcd transaction brought a deleted volume back

**Found by** an independent model tester of the operator's tools.

**Symptom.** After a short partition of an etcd member, a deleted volume was listed again without replicas.

**Cause.** The timed-out first attempt of its creation required only that the key is absent, which held again.

**Fix.** A deletion first changes a `DeletionLog` key, and a creation requires the revision of that key.

**Test.** `test_late_etcd_transaction_does_not_bring_a_deleted_volume_back` in tests/integration/control_plane/test_late_calls.py, which fails at da9f91e.
