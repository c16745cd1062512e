# After a restore, an owner could grow its volume

**Found by** an independent model tester of the guards.

**Symptom.** A membership report with a larger size resized the volume, beyond any overcommit limit.

**Cause.** The verification and later reports adopted any size of a host, lest a resize be lost.

**Fix.** With TLS, a size counts only up to the largest in a label, in a server's stored grant or in a signed grant. A later claim starts an audit of the volume's servers, which adopts the proven part. Servers refuse writes beyond that size, so no acknowledged write lies outside it.

**Test.** `test_owner_cannot_grow_its_volume_after_a_restore` in tests/integration/etcd_restore/test_restore_detection.py, and `OwnerCannotClaimASizeWithoutALabelOrAGrant`.
