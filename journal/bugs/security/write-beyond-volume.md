# A host could write beyond its volume's end

**Found by** an independent model tester of the access guards.

**Symptom.** The owner of a 1 MiB volume filled two disks, and another host's guest got `ENOSPC` with `overcommit_ratio = 1`.

**Cause.** A server bounded a write only by 8 TiB.

**Fix.** Grants state the volume's size, and each replica stores the largest that it has seen. A write must fit into that size or the label's. The label alone was rejected: a replica that was unreachable during a resize gets its new label late, and would refuse correct writes until then. Without TLS there are no grants, and so no check.

**Test.** `test_server_refuses_writes_beyond_the_volume` in tests/integration/security/test_former_owners.py, which fails at da9f91e. `test_replica_that_missed_a_resize_accepts_the_new_range` checks the opposite error.
