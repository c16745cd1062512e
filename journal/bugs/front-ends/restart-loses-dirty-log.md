# A daemon restart during a vhost-user migration undid reads in guest memory

**Found by** an independent model tester of the clients.

**Symptom.** On the destination, a page held what it had before a completed read. A Linux guest then wrote that data back to the volume.

**Cause.** QEMU discards a lost connection's dirty log without reading it.

**Fix.** After a reconnect during a migration, the daemon marks every page, so QEMU sends all memory again.

A migration that ends before the daemon returns cannot be repaired. QEMU 7.2 and 10.0 mark the device as stopped before they would read the log, a back end cannot make them read it earlier, and the destination cannot tell a stale page from one that the guest has restored. So the source's host tells its peer when a log opens and when a drain closes it. Until then the destination's host does not answer the start of the device. QEMU waits for that answer before it runs the VM, so the source remains the valid copy. The cost: such a migration must be repeated, and a partition between the hosts delays its end.

The first version counted a log as open once QEMU enabled it. A tester found that QEMU never closes the log of a VM that was paused across a reconnect, so its destination blocked for good. A log now opens with the first write for a guest that has been seen running (`test_idle_guest_that_was_paused_during_a_restart_resumes_on_the_destination`). That missed the results of requests that were pending across an earlier restart, so the condition now applies only to a log that comes with the reconnect (`test_destination_does_not_run_without_the_result_of_a_replayed_read`).

**Test.** `tests/integration/migration/test_migration_restarts.py`: `test_completed_read_migrates_after_source_daemon_stops`. `test_migration_ends_while_source_daemon_is_down` shows the blocked migration, and is an expected failure.

The destination's host heard of no log if it was down from the guest's first request until the source's daemon had stopped. It now treats its own restart, and two timeouts of the peer, as a report that may be missing, and starts an incoming VM only after the next one. Its keeper starts one only while the daemon holds a lock. A refused call counts as no gap, so a migration still works while the source's daemon is down (`test_destination_does_not_run_without_a_page_after_both_daemons_stop`).

An independent model tester of the clients found two more faults in the condition for a guest that has not been seen running. A read that the reconnect replayed opened no log, so a second stop lost it (`test_destination_does_not_run_without_a_read_that_a_reconnect_replayed`). And a VM that was paused before the reconnect is never drained, so its destination blocked for good (`test_guest_that_was_paused_during_a_restart_in_its_migration_resumes`). Now every request opens a log, and for such a guest the daemon closes it once QEMU has cleared its bits. QEMU's exit closes it too.

An independent model tester of handovers released a blocked destination in two ways (`test_destination_without_a_page_stays_blocked`). A reset of the source drained its refilled log, although the migration had ended. A destination that has been blocked for 1 s now takes a report of such a log as final. And a new attachment deleted the keeper's block file, so a detach now leaves one for that QEMU alone. The same tester showed that a VM which arrives paused blocks only after libvirt has destroyed its source; it sends no message earlier (`test_paused_guest_resumes_after_migration_ends_while_source_daemon_is_down`, an expected failure).

**The blocked migration stays open.** QEMU reads the log at the final stop only if it has not seen a hangup, so a keeper could hold the socket and answer that stop. But the destination must not trust a keeper that may have died, and the keeper has no link to it. The proof would have to travel in guest memory, and the destination would have to check it before QEMU names the rings. A prototype whose keeper held the socket for 3 s kept the page when the migration ended during the hold. But it lost the page when the migration ended just after it, which passes without the prototype: QEMU waits 1 s before it reconnects, so the hold only moves that second to after the daemon's return. It was discarded, since it would help only a long outage, and lengthen every ordinary restart. A fix needs the new daemon to take the connection over from the keeper, with its memory, rings and log. QEMU 11.1 itself fails a migration whose back end is disconnected.

**Also open,** by the code: hosts that have had no contact since the destination QEMU started, or whose link fails without timeouts, look like a source whose daemon is down. If that daemon then stops during the migration, the destination runs without the pages.

**A reset of the source still released a destination** that was paused or that its socket keeper blocked, since neither knows that the migration has ended. An independent model tester of the clients
found that. The source's host now decides. If the device stops before a request or a read of the log has shown that the migration outlasted the reconnect, the stop is either a pause
during the migration or a reset, perhaps after it. Counting both as a lost log was rejected: the paused VM would arrive, block, and be lost. The messages are the same, but a reset closes
the file of the inflight region. So the daemon locks that file, waits for a reply from QEMU's main loop, and closes the log only if the lock still exists (`ResetProbe`).
The first version left the log open after every such reset. An independent model tester of the fixes reset a guest during its migration, and it froze on the destination when it started
its disk (`test_guest_that_is_reset_in_its_migration_after_a_restart_starts_its_disk`). The source now reports the reset. A destination whose session or keeper is already blocked stays so.
Any other must start with new queues, as it does if the migration has outlasted the reset. So a paused destination that lacks pages runs for a second without its disk, and then blocks
(`test_paused_destination_without_a_page_does_not_run_after_a_reset`, an expected failure).
Tests: `test_destination_stays_blocked_after_its_daemon_restarts_and_the_source_is_reset`, `test_paused_destination_gets_its_disk_only_if_the_log_was_sent`.

**A detach of the destination** has [its own entry](../migration/reattached-destination.md).

**Open,** found by an independent model tester of the fixes; no fix was tried. A source that was disconnected for its whole migration reconnects with a log, and its replayed request opens it.
QEMU never reads that log, so a paused destination with intact memory blocks until the source QEMU is killed. The daemon sees the same as for an idle guest whose migration still runs
(`test_paused_destination_resumes_after_its_source_replays`, an expected failure).

Since 3.0, [a proxy](../../vhost-user-proxy.md) keeps the connection open, and replaces the socket keeper.
