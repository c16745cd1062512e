# A standby kept exporting a deleted volume

**Found by** an independent model tester of the operator's commands.

**Symptom.** A host that was down during the detach and the deletion still accepted connections 45 s after its return.

**Cause.** The controller's reconciliation did not remove an attachment in the standby state.

**Fix.** It removes one, as it does a stopped attachment.

**Test.** `tests/integration/migration/test_standby.py`: `test_standby_drops_a_volume_that_was_deleted_while_it_was_down`.
