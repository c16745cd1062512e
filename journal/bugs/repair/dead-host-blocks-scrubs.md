# One dead host stopped the scheduled scrubs of other volumes

**Found by** a second independent model tester of the operator's tools.

**Symptom.** A healthy volume was not scrubbed in four intervals.

**Cause.** A dead owner's stored progress reserved its servers. A dead standby made its volume's scrub fail, and that volume stayed first in the schedule.

**Fix.** Only a host that is up reserves servers, a scrub ignores the standby, and each attempt moves a volume to the end of the schedule.

**Test.** `test_dead_host_does_not_stop_the_scrubs_of_other_volumes` in tests/integration/repairs/test_repair_progress.py, which fails at da9f91e.
