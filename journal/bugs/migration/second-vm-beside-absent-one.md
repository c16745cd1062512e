# A second VM started beside an absent VM or a silent host

**Found by** an independent model tester, and a model review of the documented limits.

**Symptom.** After a restart of the daemon, a second VM booted, the first reconnected, and both wrote. A VM also booted on the other host of a migration while the first was absent or its host silent.

**Cause.** Only connected VMs and answered exchanges counted, and a reconnect skipped the check.

**Fix.** An absent VM that still runs, or a silent peer, refuses a new VM. After a detach has lifted that, the former VM's reconnect is refused. [client-guards.md](../../client-guards.md) has the options.

**Test.** `test_absent_vm_keeps_its_disk_if_a_second_vm_boots`, `test_absent_vm_does_not_reconnect_beside_its_successor`, `test_vm_does_not_boot_while_the_other_host_is_silent`.

**Cost.** A successor needs the old VM's exit or a detach, and no VM boots beside a dead standby until that is detached.
