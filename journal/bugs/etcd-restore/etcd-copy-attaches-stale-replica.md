# An undeclared copy of etcd attached a stale replica

**Found by** a model reviewer, and shown on real processes by an independent model tester of media faults.

**Symptom.** etcd's directory was copied back and every node rebooted. A detached volume attached on its stale replica, and a volume that was created just before was lost.

**Cause.** No running node had seen the later history, so the copy's clean flag was trusted.

**Fix.** A controller that starts in a new Raft term distrusts clean flags. That ends when over half of the nodes present an earlier position, when a volume's servers have been audited, or with `controller confirm-etcd`. An audit also reads the position in an unknown replica's label.

**Cost.** After a power loss of most machines, a detached volume with a dead server attaches only after that command.

**Test.** `test_undeclared_copy_of_etcd_does_not_attach_a_stale_replica` and `test_volume_that_an_undeclared_copy_of_etcd_lacks_is_recovered` in tests/integration/etcd_restore/test_restore_replicas.py.
