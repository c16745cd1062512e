# A terminated NBD VM overwrote its successor on the same host

**Found by** an independent model tester of the clients.

**Symptom.** A VM's disk hung during a detach or an outage of the daemon, and QEMU got SIGTERM. The volume returned, and a new VM wrote. Up to 16 s later the old QEMU repeated its write over that data.

**Cause.** QEMU exits only after its request, and retries at growing intervals. A host refuses a lost client only if the volume has been on another host.

**Fix.** For 17 s after the sockets open, a new process waits while another one that has lost its connection still runs, and for 0.5 s after that one has returned. An NBD client waits at its
first write, and a vhost-user client before its first reply. So the old writes land first. Refusing the old process after a new one's write was rejected: an idle NBD guest also
reconnects only at its next request, so a tool's write would cost it its disk.

The cost: beside such an idle guest, a new writer waits for those 17 s. Readers and reconnecting clients do not wait.

**Not covered:** a volume with a standby, whose peer must learn of each write at once; a process outside the daemon's PID namespace; a second restart during the wait; and an old process that is stopped for longer.

**Test.** `test_write_of_terminated_vm_precedes_its_successor_on_the_same_host` in `tests/integration/migration/test_old_client_writes.py`.

**Still open,** found by an independent model tester of this fix. The old VM still overwrites its successor beside a standby, after a second restart, and with 40 queued writes beside a frozen disk. The wait also caused three regressions: `status` does not show it, a detach drops the waiting final write of a half-closed connection, and a vhost-user hot plug blocks the running QEMU for up to 17 s. The fix stays, since it prevents the loss of acknowledged data. Holding the writes in the attachment, instead of the session, was not tried. Tests: tests/integration/migration/test_absent_clients.py.

**Since 3.0,** [client-fencing.md](../../client-fencing.md) replaces the open cases above, and some of their tests.
