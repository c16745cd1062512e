# A controller without etcd kept its hosts

**Found by** an independent model tester of the guards, and one of live migration.

**Symptom.** The hosts of a controller that was cut off from etcd learned no revocation and showed as down, and their handovers took 6 s.

**Cause.** A host's heartbeat needs no call to etcd, so the controller answered it from its outdated cache.

**Fix.** Each controller polls etcd. After 2 s without an answer it flags its replies, and the host moves to the next controller. Refusing the heartbeats was rejected unbuilt: while etcd is down, 4,000 hosts would retry on every controller up to ten times a second. The cost is that an outage of etcd makes each host connect to every controller once. Hosts of earlier releases ignore the flag.

**Test.** `tests/integration/control_plane/test_control_plane.py`: `test_host_leaves_a_controller_without_etcd`, `test_handover_avoids_a_controller_without_etcd`.
