# A handover to a stopped standby hung the running guest

**Found by** an independent model tester of the clients.

**Symptom.** `volume handover` exited with 1, but the stopped host owned the volume.

**Cause.** The command did not check that the host answers.

**Fix.** It checks before the transaction. So does a detach of the owner, which would promote the standby.

**Test.** `tests/integration/migration/test_standby.py`: `test_stopped_standby_does_not_become_the_owner`.
