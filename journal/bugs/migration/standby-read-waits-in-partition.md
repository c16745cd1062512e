# A standby that was cut off from the owner held a read for 10 s

**Found by** an independent model tester of the clients.

**Symptom.** The read took 10.1 s instead of about 1 s.

**Cause.** The 1 s began at the first failed call and was checked at the next, and each call had a timeout of 5 s.

**Fix.** The standby polls the owner, and requests the handover after 1 s of silence.

**Test.** `tests/integration/migration/test_standby.py`: `test_read_takes_the_volume_from_a_silent_owner`.
