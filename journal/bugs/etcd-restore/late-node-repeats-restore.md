# A late node caused a second restore

**Found by** the developers, from the code.

**Symptom.** A node that returned after a recovery and a restart of a controller made every volume unverified again, and voided the operator's declarations of loss.

**Cause.** Its position, or its later grant, was from the lost history, and counted as a new restore.

**Fix.** Terms and counters follow the clock. A position from before the recorded restore is ignored, and such a grant has only its own volume verified again.

**Test.** `test_late_node_does_not_cause_a_second_restore` in tests/integration/etcd_restore/test_restore_detection.py.
