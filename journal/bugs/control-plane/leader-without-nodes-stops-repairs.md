# A leader that reached no node stopped all repairs

**Found by** an independent model tester of the operator's tools.

**Symptom.** With the leader cut off from the servers and hosts, no rebuild ran, although two other controllers reached them.

**Cause.** Leadership depended only on the lease in etcd.

**Fix.** Each controller calls a sample of the nodes that are up every second. If half of the servers or hosts fail for 15 s, it publishes that. If another controller has not, it gives up the leadership and refuses commands, whose lists would show running servers as down. The 15 s outlast the presence keys of dead nodes. That first version left a drain stuck if the leader lacked only the target server. So a leader that lacks any server also yields to a controller that lacks none. Comparing counts instead would change the leader repeatedly, and each change restarts the rebuild timers.

**Test.** `tests/integration/control_plane/test_control_plane.py`: `test_leader_without_nodes_passes_the_repairs_on`, `test_leader_without_one_server_passes_the_repairs_on`.
