# A revert that 3.0.0 had started revoked no client

**Found by** an independent model tester.

**Symptom.** The controllers were upgraded during a revert. A vhost-user VM from before the revert then wrote into the reverted volume.

**Cause.** Only the start of a revert revoked the clients, and 3.0.0 had run that step.

**Fix.** The end of the copy revokes them too. It has no cost, since no guest is attached during a revert.

**Test.** `test_revert_that_release_3_0_0_has_started_revokes_earlier_clients`.
