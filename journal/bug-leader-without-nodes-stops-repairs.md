# A leader that reached no node stopped all repairs

**Found by** an independent model tester of the operator's tools.

**Symptom.** With the leader cut off from the servers and hosts, no rebuild ran, although two other controllers reached them.

**Cause.** Leadership depended only on the lease in etcd.

**Fix.** Each controller calls a sample of the nodes that are up every second. If half of the servers or hosts fail for 15 s, it publishes that. If another controller has not, it gives up the leadership and refuses commands, whose lists would show running servers as down. The 15 s outlast the presence keys of dead nodes. A leader that lacks only a few nodes stays, since each change of leader restarts the rebuild timers.

**Test.** `tests/integration/cases/test_controller_failover.py`: `test_leader_without_nodes_passes_the_repairs_on`.
