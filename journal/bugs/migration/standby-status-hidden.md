# Status hid a standby's refusals and waits, and an idle NBD guest

**Found by** an independent model tester of the clients.

**Symptom.** With `health: ok`, a VM hung on a standby that refused it, or its write waited there for a handover. After a restart of the daemon, `volume detach` did not warn of a running NBD guest that was idle.

**Cause.** The controller read only the owner's status, and a host timed only the requests that had reached its mirror. QEMU's NBD client reconnects at its next request, and the warning counted only open connections.

**Fix.** The volume's record keeps the standby's refused processes, and `volume show` adds its wait reason and its oldest request. A host also times the requests that it holds or forwards, except the writes of closed connections, which nobody awaits. It reports a running process with a lost connection as `has_lost_client`. `has_client` keeps its meaning, since scripts wait with it for a reconnect. A process outside the daemon's PID namespace is not reported, because its exit cannot be seen.

**Test.** `test_status_shows_a_vm_that_the_standby_refuses`, `test_status_shows_a_write_that_waits_on_the_standby` and `test_detach_warns_of_an_idle_nbd_guest_after_a_restart` in tests/integration/migration/test_client_admission.py.
