# An isolated host acknowledges writes after its server was declared lost (open)

**Found by** the developers, as a documented limit; an independent model tester of leads reproduced it.

**Symptom.** A host and one server are cut off together. After `declare-lost --allow-data-loss` and a takeover, the old host still acknowledges writes, which are lost.

**Cause.** An ejection needs only the host and the survivor.

**Fix.** None exists within the promises. The two nodes see the same silence if the control plane and the other server are merely down, where the 2 s bound requires the
acknowledgement. A lease would stop those guests in every outage of the control plane that outlasts it. `ejection_witness = "etcd"` makes the opposite choice.

**Test.** `test_isolated_host_acknowledges_no_write_after_its_server_was_declared_lost`, expected to fail, in `tests/integration/cases/test_lost_evidence.py`.
