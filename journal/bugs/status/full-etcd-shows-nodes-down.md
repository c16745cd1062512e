# With etcd full, running nodes showed as down

**Found by** an independent model tester who followed up leads.

**Symptom.** After a controller had lost its lease, `status` advised taking over running hosts. After a restart of the controller, it said to check that etcd runs.

**Cause.** A full etcd grants no lease and stores no presence key. A starting controller must write before it loads.

**Fix.** While etcd is full, a controller calls the nodes without a key, and counts those that answer as up in its own cache. The first version still failed the test, because `status` skipped its wait for the heartbeats whenever etcd was not writable. A controller that starts on a full etcd still serves nothing, since its first write guards against an unnoticed restore, but its error names the cause and the remedy.

**Test.** `tests/integration/control_plane/test_node_presence.py`: `test_full_etcd_and_an_expired_lease_mark_no_node_as_down`, `test_controller_that_starts_on_a_full_etcd_names_the_cause`.
