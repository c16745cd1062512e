# A restore attached a detached volume again

**Found by** an independent model tester who followed earlier leads.

**Symptom.** The only surviving server had missed the detach, and the former host got the volume back.

**Cause.** A host without an attachment looked like one that had rebooted.

**Fix.** A host reports its recent removals, which it keeps in `run_directory`. If it has rebooted too, no node has a trace of the detach, and the volume returns to it.

**Test.** `test_detach_that_the_surviving_server_missed_is_kept` in tests/integration/etcd_restore/test_restore_hosts.py.
