# A detach of the source during the handover disconnected the destination

**Found by** an independent model tester of the clients.

**Symptom.** In the documented procedure, the new owner sometimes closed its sockets, and its client's request failed.

**Cause.** The controller removed the assignment of the standby that it had read before the transaction. That host had become the owner.

**Fix.** The transaction itself determines which standby it removed.

**Test.** `tests/integration/migration/test_standby.py`: `test_detach_of_source_during_handover_keeps_destination_connected`.
