# A takeover that waited exited with 0

**Found by** the model author of the audit, in an earlier round.

**Symptom.** A script could not tell that the old host was not fenced, and `volume show` listed an ejected replica as in sync.

**Cause.** The command only warned, and etcd's set was shown as a fact.

**Fix.** The command prints the attachment and exits with 1. A stalled volume's replicas have the flag `unconfirmed` while no owner confirms the set.

**Test.** `test_takeover_that_waits_fails_and_flags_the_replicas` in tests/integration/operations/test_status.py, which fails at da9f91e.
