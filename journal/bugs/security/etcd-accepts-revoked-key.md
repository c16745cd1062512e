# etcd accepts a controller's revoked key (open)

**Found by** a model reviewer of the security manual (part of K36).

**Symptom.** After `certificate revoke` of a controller's certificate, its key still reads and writes etcd.

**Cause.** etcd checks only the CA and the role's DNS name.

**Attempt.** etcd 3.4.23 with `--client-crl-file` refused the certificate in the list, but accepted the same key with the certificate from before its renewal. A CRL names serial numbers, and nothing records those of earlier renewals. The file would also have to be copied to every member, to which no daemon has access. etcd's own user accounts go by the common name, which the replacement certificate shares.

**Why it stays.** The remedy lies in etcd. Replacing the CA is complete, and `certificate revoke` says so for these roles.

**Test.** `test_etcd_refuses_the_revoked_key_of_a_controller` in `tests/integration/security/test_revocation_durability.py`, expected to fail.
