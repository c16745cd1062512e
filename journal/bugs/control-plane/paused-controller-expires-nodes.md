# A controller counted its own pause against its nodes

**Found by** the model developer who fixed the presence keys, from the code.

**Symptom.** After a pause of 5 s, a controller deleted presence keys before the nodes could send a heartbeat.

**Cause.** The expiry times were compared with a clock that runs during a pause.

**Fix.** A gap of over 1.5 s in the session's activity, and shorter than the lease, extends every expiry time.

**Test.** `tests/integration/control_plane/test_node_presence.py`: `test_paused_controller_does_not_time_its_nodes_out`.
