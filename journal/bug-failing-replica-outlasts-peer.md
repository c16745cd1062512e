# A paused replica was ejected in favour of one that failed writes (partly open)

**Found by** an independent model tester of media faults.

**Symptom.** One server paused for 2 s while the other failed half of its operations. About 350 guest writes failed.

**Cause.** One stored write qualified a replica as the survivor.

**Fix.** A replica is no survivor for `request_deadline` after a write error, and is probed meanwhile. Without the probe, a longer pause still ejected the peer.
One of five runs still failed, probably since the host had seen no error before the ejection.

**Test.** `test_paused_replica_is_not_ejected_for_one_that_fails_writes` in `tests/integration/cases/test_request_progress.py`.
