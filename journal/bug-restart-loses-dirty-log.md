# A daemon restart during a vhost-user migration undid reads in guest memory

**Found by** an independent model tester of the clients.

**Symptom.** On the destination, a page held what it had before a completed read. A Linux guest then wrote that data back to the volume.

**Cause.** QEMU discards a lost connection's dirty log without reading it.

**Fix.** After a reconnect during a migration, the daemon marks every page, so QEMU sends all memory again.

A migration that ends before the daemon returns cannot be repaired. QEMU 7.2 and 10.0 mark the device as stopped before they would read the log, a back end cannot make them read it earlier, and the destination cannot tell a stale page from one that the guest has restored. So the source's host tells its peer when a log opens and when a drain closes it. Until then the destination's host does not answer the start of the device. QEMU waits for that answer before it runs the VM, so the source remains the valid copy. The cost: such a migration must be repeated, and a partition between the hosts delays its end.

The first version counted a log as open once QEMU enabled it. A tester found that QEMU never closes the log of a VM that was paused across a reconnect, so its destination blocked for good. A log now opens with the first write for a guest that has been seen running (`test_idle_guest_that_was_paused_during_a_restart_resumes_on_the_destination`). That missed the results of requests that were pending across an earlier restart, so the condition now applies only to a log that comes with the reconnect (`test_destination_does_not_run_without_the_result_of_a_replayed_read`).

**Test.** `tests/integration/cases/test_migration_restarts.py`: `test_completed_read_migrates_after_source_daemon_stops`. `test_migration_ends_while_source_daemon_is_down` shows the blocked migration, and is an expected failure.

Still open: the destination's host hears of no log if it is down or cut off from the guest's first request until the source's daemon has stopped (`test_destination_does_not_run_without_a_page_after_both_daemons_stop`, an expected failure). Reporting the log when QEMU enables it was the first version, which blocked migrations without a fault. Blocking whenever the source is silent would stop every migration that starts while its daemon is down.
