# The runbook's list of a lost host included guests that run elsewhere

**Found by** a model tester, as a lead from the code.

**Symptom.** `volume list --host` also listed volumes for which the host was only the standby. The runbook says to take each over, which fences the healthy owner.

**Cause.** The filter matched the owner or the standby.

**Fix.** It matches the owner. The runbook detaches the lost standbys in a step of their own.

**Test.** `tests/integration/control_plane/test_node_presence.py`: `test_volume_list_of_a_lost_host_omits_guests_that_run_elsewhere`.
