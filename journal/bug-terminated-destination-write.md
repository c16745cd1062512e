# The write of a destination QEMU that got SIGTERM overwrote newer data

**Found by** an independent model tester of the clients.

**Symptom.** With the controller paused, the destination's first write waited, and later replaced an acknowledged write of the resumed source.

**Cause.** QEMU drains its disk before it exits, so the connection stayed open and the write stayed held.

**Fix.** The two hosts tell each other which writes they hold. A held write omits the sectors that a later write on the other host has replaced. That later write's acknowledgement waits for the exchange, whose timeout is 700 ms. Still open: NBD writes that QEMU has not sent yet, or sends again to a restarted daemon.

**Test.** `tests/integration/cases/test_old_client_writes.py`: `test_write_of_abandoned_destination_spares_resumed_source`.
