# A restore dropped a standby and a volume's limits

**Found by** an independent model tester of restores.

**Symptom.** If the owner had rebooted, the standby's guest was disconnected and the limits reverted.

**Cause.** Only the owner's attachment proved either.

**Fix.** Servers store the standby with the grant, and the limits in the label.

**Cost.** Attaching a standby and setting a limit each call the volume's servers.

**Test.** `test_standby_and_limits_survive_a_reboot_of_the_owner` in tests/integration/etcd_restore/test_restore_hosts.py.
