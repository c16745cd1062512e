# The write of a destination QEMU that got SIGTERM overwrote newer data

**Found by** an independent model tester of the clients.

**Symptom.** With the controller paused, the destination's first write waited, and later replaced an acknowledged write of the resumed source.

**Cause.** QEMU drains its disk before it exits, so the connection stayed open and the write stayed held.

**Fix.** The two hosts tell each other which writes they hold. A held write omits the sectors that a later write on the other host has replaced. That later write's acknowledgement waits for the exchange, whose timeout is 700 ms.

That missed the NBD writes that QEMU had not sent yet, or sent again to a restarted daemon. They cannot be told from new writes, so they cannot be omitted, only failed. If the other host starts to write and the wait has lasted 0.5 s, all writes of that process fail until it disconnects (`WaitingWriters`). The state file keeps that.

Still open: a destination whose daemon is down from before its first write until the source has resumed. The hosts then see the source's writes, a reconnect and the destination's write, exactly as in a migration that ends during that outage, and NBD has no message for a stopped VM. So no rule can fail the one and pass the other.

**Test.** `tests/integration/cases/test_old_client_writes.py`: `test_write_of_abandoned_destination_spares_resumed_source`, `test_queued_writes_of_terminated_destination_spare_resumed_source`. The variant `outage` is an expected failure.
