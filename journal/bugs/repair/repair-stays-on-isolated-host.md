# A repair stayed on a host that reached no server

**Found by** an independent model tester of the operator's tools.

**Symptom.** A detached volume was not rebuilt, and showed as stalled.

**Cause.** A repair attachment had no timeout, and an evacuated host is preferred.

**Fix.** A repair that cannot serve for 10 s, while its servers report no fault, moves to a host that has not failed it. A stuck resync moves once.

**Test.** `test_repair_leaves_a_host_that_reaches_no_server` in tests/integration/repairs/test_repair_progress.py, which fails at da9f91e.
