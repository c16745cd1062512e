# Any host could feign a restore, or displace the event log

**Found by** a model reviewer; the security manual listed it as a limit.

**Symptom.** One heartbeat made every volume unverified.

**Cause.** Positions, assignments and membership records from a host were believed.

**Fix.** Controllers sign the positions that they give to hosts. Only such a signature or a signed grant records a restore; any other claim has just that host's volumes verified again, which a takeover can end. The log drops a host's events beyond half of its size first.

**Cost.** A certificate and a signature in each host heartbeat and its reply.

**Test.** `test_invented_position_of_a_host_is_not_a_restore` and `test_owner_that_claims_a_later_assignment_can_be_taken_over` and `test_one_host_cannot_displace_the_event_log` in tests/integration/etcd_restore/test_restore_detection.py.
