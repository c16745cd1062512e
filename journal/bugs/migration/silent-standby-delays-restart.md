# A silent standby delays a restart of the owner's daemon

**Found by** an independent model tester, on real processes of release 3.0.0.

**Symptom.** With the daemon of the standby paused, a restart of the owner delayed a vhost-user guest by 0.8 s instead of 0.12 s. On disks of 400 ms, an NBD
guest waited 2.1 s instead of 1.4 s.

**Cause.** `GuestSockets::AdmitClient` holds each connection, even a reconnect on the owner, until an exchange with the peer has ended or 700 ms have passed.

**Fix.** Open; none has been tried.

**Test.** `test_silent_standby_does_not_delay_a_restart_of_the_owner`, an expected failure.
