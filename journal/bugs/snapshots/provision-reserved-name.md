# `volume provision` created volumes before it refused a reserved name

**Found by** an independent model tester.

**Symptom.** With `snapshot-export.x` as the second name, the first volume stayed.

**Cause.** Only the controller checked for the names of hidden volumes.

**Fix.** The command checks them with its other arguments.

**Test.** `test_provision_refuses_a_reserved_name_before_it_creates_a_volume`.
