# One missed probe let a running node be declared lost or removed

**Found by** an independent model tester who followed leads from the code.

**Symptom.** A server that paused for 1 s was removed.

**Cause.** The commands took one unanswered call for a stopped node.

**Fix.** `ConfirmNodeDown` repeats the probe until it is answered or the node's heartbeats have timed out on every controller. No node is removed during the recovery from a restore of etcd, unless it is declared lost.

**Cost.** Right after a node stops, these commands take up to four heartbeat intervals.

**Test.** `test_server_that_misses_one_probe_is_not_down` in tests/integration/repairs/test_replica_deletion.py, which fails at da9f91e.
