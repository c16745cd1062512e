# A VM that arrived paused blocks at its resume without a standby

**Found by** an independent model tester, on real processes of release 3.0.0.

**Symptom.** A paused vhost-user VM migrated, and the source was detached. A later resume blocked the whole QEMU while the volume was detached or the daemon
was stopped. After one restart of the daemon in between, it did not.

**Cause.** The proxy gets `may_answer_first_start` only when it connects to a daemon, so it still assumes a peer.

**Fix.** Open; none has been tried.

**Test.** `test_guest_that_arrived_paused_resumes_while_its_volume_is_detached`, an expected failure.
