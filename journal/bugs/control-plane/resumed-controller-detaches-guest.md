# A resumed controller detached a running guest

**Found by** an independent model tester of the operator's tools.

**Symptom.** A controller that was paused during an attach undid it later, which detached a newer attachment on that host.

**Cause.** The undo named only the volume and the host.

**Fix.** It requires the assignment sequence that the host refused.

**Test.** `test_resumed_controller_spares_a_later_attachment` in tests/integration/control_plane/test_late_calls.py, which fails at da9f91e.
