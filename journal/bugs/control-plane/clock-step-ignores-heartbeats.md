# A server whose clock was set back was ignored for up to 30 s

**Found by** the model developer who ordered heartbeats by the clock, from the code.

**Symptom.** After a restart with an earlier wall clock, etcd kept the registration and the disks of the previous process.

**Cause.** Such heartbeats looked like delayed ones of an earlier process.

**Fix.** The controller then asks which process answers at the heartbeat's address. If it is the sender, and the record still names the same predecessor, the heartbeat counts.

**Test.** `tests/integration/control_plane/test_node_presence.py`: `test_server_registers_after_its_clock_was_set_back`, which moves the stored start time instead of the clock.
