# A controller with an Ed25519 key aborted at its first grant

**Found by** an independent model tester of the access guards.

**Symptom.** The controller started, and then failed an assertion.

**Cause.** Grants were always signed with SHA-256, and EdDSA takes no digest.

**Fix.** A key's mandatory digest takes precedence, and a key must sign once before it is accepted. The first attempt used `EVP_PKEY_get_default_digest_nid`, with which the Ed25519 key was refused; `EVP_PKEY_get_default_digest_name` works.

**Test.** `test_controller_signs_grants_with_an_ed25519_key` in tests/integration/security/test_daemon_input.py, which fails at da9f91e.
