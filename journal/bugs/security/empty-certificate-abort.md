# An empty certificate or key file aborted every daemon

**Found by** an independent model tester of the access guards.

**Symptom.** Seconds after the file was replaced, gRPC failed `!cert_chain().empty()`.

**Cause.** gRPC's file watcher validates nothing, and gRPC 1.51 has no other public way to reload credentials.

**Fix.** `CredentialSnapshot` copies the three files to memfds whenever they are valid together, and gRPC watches those. Checking the real files before gRPC reads them would have left a race. A daemon now also keeps accepting calls while a renewal has replaced only one of the files. It costs one thread and three descriptors per process.

**Test.** `test_daemons_keep_their_credentials_while_a_tls_file_is_empty` in tests/integration/security/test_daemon_input.py, which fails at da9f91e. Its variant for the CA file passes there too.
