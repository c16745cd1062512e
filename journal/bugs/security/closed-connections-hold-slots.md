# Closed NBD connections held all 64 slots

**Found by** an independent model tester of the clients.

**Symptom.** On a throttled volume with one open connection, the next was refused.

**Cause.** A closed connection's waiting reads were not cancelled while any client was connected.

**Fix.** The end of a connection cancels its held requests.

**Test.** `tests/integration/guests/test_client_isolation.py`: `test_closed_connections_with_throttled_reads_free_their_slots`.
