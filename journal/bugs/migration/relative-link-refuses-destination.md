# A destination that named its socket by a relative link was refused

**Found by** an independent model tester of the client guards.

**Symptom.** The destination QEMU of a migration did not start, although 3.0.0 admits it.

**Cause.** The daemon resolved the link in its own working directory, and only for the options `path` and `socket`.

**Fix.** It uses the client's working directory, and also resolves `nbd:unix:PATH`. A daemon without `CAP_SYS_PTRACE` cannot read that directory for another user's process, which then needs an absolute path.

**Test.** `test_destination_may_name_its_socket_by_a_relative_link`.
