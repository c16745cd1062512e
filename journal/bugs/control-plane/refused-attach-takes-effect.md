# A refused attach took effect

**Found by** an independent model tester who followed leads from the code.

**Symptom.** The retry of a recorded attach said "choose another host", and the volume was attached anyway.

**Cause.** The check that the host answers came before the check of the request id.

**Fix.** A recorded request skips it, and so ends with success or an unknown outcome. The same holds for a detach.

**Test.** `test_repeat_of_a_recorded_attach_is_not_refused` in tests/integration/control_plane/test_late_calls.py, which fails at da9f91e.
