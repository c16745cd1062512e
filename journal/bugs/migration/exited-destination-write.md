# The write of a destination QEMU that had exited overwrote newer data

**Found by** an independent model tester of the clients.

**Symptom.** With the controller paused, a destination's first write waited. That QEMU was killed and another started. The write then replaced one of the resumed source.

**Cause.** Held requests belonged to no connection, and were cancelled only when the volume had no client at all.

**Fix.** Each held request names its connection, whose end cancels it unless NBD_CMD_DISC followed it.

**Test.** `tests/integration/migration/test_old_client_writes.py`: `test_write_of_abandoned_destination_spares_resumed_source`.
