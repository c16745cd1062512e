# A write before NBD_CMD_DISC on the standby overwrote a later connection's write

**Found by** an independent model tester of live migration.

**Symptom.** A client wrote on the standby and disconnected. Its write landed after one that a later client had made on the owner.

**Cause.** Such a write must still run, so it waited for the handover, and the owner did not know of it.

**Fix.** A host exchanges its held writes with its peer when it admits a client, and a held write omits the sectors that were replaced since. A silent peer delays a new connection by up to 700 ms. Still open: hosts that cannot reach each other.

**Test.** `tests/integration/cases/test_old_client_writes.py`: `test_final_write_on_standby_precedes_later_connection_to_owner`.
