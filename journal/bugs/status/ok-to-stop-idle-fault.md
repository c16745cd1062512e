# `ok-to-stop` missed a fault of an idle disk

**Found by** a second independent model tester of the operator's tools.

**Symptom.** It approved a server whose only peer had frozen 2.5 s earlier.

**Cause.** An idle disk is probed every 5 s, and the command only checked that servers answer.

**Fix.** For `ok-to-stop`, `declare-lost` and each deletion, the disks of the in-sync replicas must complete a read and a durable write within 1 s.

**Test.** `test_ok_to_stop_notices_a_new_fault_of_an_idle_peer` in tests/integration/repairs/test_replica_deletion.py, which fails at da9f91e.
