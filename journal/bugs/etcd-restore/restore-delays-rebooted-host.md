# After a restore, a rebooted host's guest waited 7 s

**Found by** an independent model tester who checked clients' records.

**Symptom.** Every node was up.

**Cause.** The recovery first waited 5 s for nodes to register.

**Fix.** The delay is gone, since no decision depends on it any more. The read took 1.7 s.

**Test.** `test_rebooted_host_serves_within_five_seconds` in tests/integration/etcd_restore/test_restore_hosts.py.
