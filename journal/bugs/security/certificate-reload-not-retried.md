# A failed reload of the TLS files was never retried

**Found by** an independent model tester of the access guards.

**Symptom.** After a few seconds at its descriptor limit, a server's data port kept the old certificate until it expired.

**Cause.** `TlsContext` recorded the files' versions before it loaded them.

**Fix.** It records them after a successful load, and logs each distinct error once.

**Test.** `test_renewal_is_loaded_after_a_lack_of_descriptors` in tests/integration/security/test_daemon_input.py, which fails at da9f91e.
