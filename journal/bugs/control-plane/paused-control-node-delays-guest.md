# One paused controller or etcd member delayed a guest by over 2 s

**Found by** an independent model tester of the clients, and earlier the benchmark of the etcd witness.

**Symptom.** A migrated guest's first write, and an ejection with `ejection_witness = "etcd"`, took 2.2 to 5.1 s.

**Cause.** Each call waited 2 s for the silent node, on two hosts in turn. A watch on a silent member cost each write another second.

**Fix.** A call that is 150 ms late has its server probed. If the probe fails, the call restarts on the first server that answers promptly, and the watch follows. Shorter timeouts and plain hedging were rejected unbuilt, since both repeat transactions when the control plane is merely overloaded. A stalled watch moves after 300 ms, at most once a second. etcd's election timeout is now 500 ms in the example and in local clusters, since the default alone allows 2 s. The longest of 18 handovers then took 0.91 s.

That version still waited 2.5 s once: a write went to etcd's paused leader 9 ms before the election, after which every probe succeeded. So a probe now also fails if it shows a new Raft term. The longest of 48 handovers across an election then took 0.64 s.

**Test.** `tests/integration/control_plane/test_control_plane.py`: `test_handover_avoids_a_paused_node`, `test_ejection_witness_avoids_a_paused_node`, and `test_handover_repeats_a_write_that_an_election_has_lost`, which failed in one of two runs of the first version.
