# A paused replica was ejected in favour of one that failed writes (partly open)

**Found by** an independent model tester of media faults.

**Symptom.** One server paused for 2 s while the other failed half of its operations. About 350 guest writes failed.

**Cause.** One stored write qualified a replica as the survivor.

**Fix.** A replica is no survivor for `request_deadline` after a write error, and is probed meanwhile. Without the probe, a longer pause still ejected the peer.
One of five runs still failed, probably since the host had seen no error before the ejection.

**Test.** `test_paused_replica_is_not_ejected_for_one_that_fails_writes` in `tests/integration/overload/test_request_progress.py`.

**Open.** A disk that has failed no operation yet cannot be told from a healthy one, and the 2 s leave no time to wait for its first error. The test above passed 20 of 20 later runs.
`test_paused_replica_is_not_ejected_before_the_first_write_error_of_its_peer` in test_open_mirror_bugs.py shows the remaining case.

In one history the peer is healthy. In the other it has stored the same write, record and probes, and fails a later write. The host sees the same replies, and in the first it must acknowledge the write within 2 s, so it must eject the paused
replica, which by then is not healthy either. More probes before the ejection would only change the odds: a fault can begin after the last one. They would also load every survivor during a mass freeze. The ejection loses nothing, since
the paused replica is resynced and the failing one is then ejected.
