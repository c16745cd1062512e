# A terminated client that did not count as a VM overwrote its successor (partly open)

**Found by** an independent model tester, from the manual's limits.

**Symptom.** `qemu-storage-daemon`, or a QEMU outside the daemon's PID namespace, reconnected after SIGTERM and repeated a write over an acknowledged one.

**Cause.** Only a VM's write revoked, and only VMs.

**Fix.** A write revokes the hidden clients and the replaying tools that were absent at the writer's first connection.

**Still open.** Before Linux 6.9, all hidden clients share one identity. [client-guards.md](../../client-guards.md) has the options.

**Test.** `test_terminated_storage_daemon_does_not_overwrite_its_successor`, `test_vm_in_another_pid_namespace_does_not_overwrite_its_successor`. `test_client_without_an_identity_does_not_write_after_its_successor` is an expected failure.

**Cost.** An idle hidden VM loses its disk if a tool writes while it is absent.
