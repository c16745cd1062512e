# The write of a destination QEMU that got SIGTERM overwrote newer data

**Found by** an independent model tester of the clients.

**Symptom.** With the controller paused, the destination's first write waited, and later replaced an acknowledged write of the resumed source.

**Cause.** QEMU drains its disk before it exits, so the connection stayed open and the write stayed held.

**Fix.** The two hosts tell each other which writes they hold. A held write omits the sectors that a later write on the other host has replaced. That later write's acknowledgement waits for the exchange, whose timeout is 700 ms.

That missed the NBD writes that QEMU had not sent yet, or sent again to a restarted daemon. They cannot be told from new writes, so they cannot be omitted, only failed. If the other host starts to write and the wait has lasted 0.5 s, all writes of that process fail until it disconnects (`WaitingWriters`). The state file keeps that.

That missed a destination whose daemon is down from before its first write until the source has resumed. The hosts then see the source's writes, a reconnect and the destination's write, exactly as in a migration that ends during that outage. The two differ only in what follows: the source of a completed migration exits, and a resumed one writes again. So a host records every 200 ms that an NBD process is connected. A write that follows a reconnect within QEMU's retry delay requests no handover while a client that has written since the outage is connected to the peer. The cost: such a migration's first write waits until the source QEMU exits or its host is detached.

It also missed a partition in which the controller returned before the peer. A write that has waited for 2 s, or follows such a reconnect, now requests no handover while the peer is silent.

An independent model tester of the clients found the same loss with vhost-user and a stalled daemon. The cause there was that the drain waited for the held write. A stop now cancels it and leaves it in the ring, so a terminated QEMU exits at once and a paused one repeats it (`test_write_of_terminated_destination_on_stalled_host_spares_resumed_source`, `test_write_that_a_pause_leaves_on_a_standby_runs_after_the_resume`). A tester found that release 1.0.0 cannot resume such a ring, so the drain still waits unless the peer has sent a report (`test_write_that_waits_at_the_stop_completes_with_an_older_destination`). For NBD, a stall of 2 s counts as an outage.

**Still open.** A resumed source that writes and then exits before the destination's daemon returns. Every message is then that of a completed migration, and NBD has none for a stopped VM, so no rule can fail the one and pass the other. By the code, the evidence is also lost if the source's daemon restarts before its client writes again. A destination that has completed a write is a second writer: its further writes look like those of any two clients that share a volume, which take turns by design.

The two histories, with the destination's daemon down from step 1 until step 4:

| Step | The write must run | The write must not run |
| --- | --- | --- |
| 1 | The source writes S. | The migration completes, and the destination queues W. |
| 2 | The migration completes, and the destination queues W. | The destination gets SIGTERM. The source resumes and writes S. |
| 3 | The source exits. | The source exits. |
| 4 | The destination reconnects and sends W. | The destination reconnects and sends W. |

Only the time of W differs, and no running process of either host sees it. A process that outlives the daemon, holds each NBD connection and records when it becomes readable
could date W. That was not built: it adds a process per connection and another dating rule, and the histories are equal again if it dies with the daemon.

**Test.** `tests/integration/migration/test_old_client_writes.py`: `test_write_of_abandoned_destination_spares_resumed_source`, `test_queued_writes_of_terminated_destination_spare_resumed_source`, `test_write_of_cut_off_destination_spares_resumed_source`, `test_nbd_migration_that_ends_during_an_outage_continues_without_its_source`. `test_write_of_terminated_destination_spares_source_that_has_exited` is an expected failure.

**The drain for an older peer brought the lost write back,** for every destination whose peer had sent no report; an independent model tester of the clients found that.
The next attempt drained only during an outgoing migration. An independent model tester of the final changes broke it both ways: a destination that got SIGTERM
during a save lost data again, and a VM that was paused and then migrated to 4ed11a3 never ran its write. No stop drains a held write now. That release resumes at the used index
of the available ring, which is wrong once a later request has completed first, so a stop writes the unfinished requests back to those consumed entries, and logs the page.
Tests: `test_terminated_destination_spares_a_resumed_source_that_it_never_reached`, `test_write_that_waits_at_the_stop_completes_with_an_older_destination`.

**Since 3.0,** [client-fencing.md](../../client-fencing.md) replaces the open cases above, and some of their tests.
