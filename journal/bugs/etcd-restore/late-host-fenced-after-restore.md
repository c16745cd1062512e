# A restore fenced the guest of a host that registered late

**Found by** an independent model tester of restores.

**Symptom.** 8 s after the restore, the volume was attached elsewhere for repair, and the guest got ENOTCONN.

**Cause.** A grant whose holder was not registered was dropped.

**Fix.** The volume waits for that host, or for a takeover or a forced detach. In plaintext, an open stream that no host reports has the same effect.

**Test.** `test_host_that_registers_late_keeps_its_volume` and `test_takeover_ends_the_wait_for_an_unregistered_host` in tests/integration/etcd_restore/test_restore_hosts.py.
