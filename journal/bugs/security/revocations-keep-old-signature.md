# A restore lost the revocations after the CA was replaced

**Found by** an independent model tester of the operator's tools.

**Symptom.** A removed host registered again after a restore of etcd, although every node had kept running.

**Cause.** A node got a signed list only when the list changed. After a replacement of the CA, or the expiry of the signer's certificate, the restored controller rejected that signature.

**Fix.** A heartbeat names the signer of the stored list, and a controller with another certificate signs it again, as it does for grants.

**Test.** `test_revocations_are_signed_again_with_a_new_certificate` in tests/integration/security/test_revocation_durability.py.
