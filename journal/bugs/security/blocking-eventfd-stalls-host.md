# A vhost-user client could block a host thread

**Found by** the project's own documents, and reproduced by an independent model tester of live migration.

**Symptom.** After a client cleared O_NONBLOCK on its eventfds, another volume's write hung.

**Cause.** The daemon shares the descriptor's flags with the client.

**Fix.** It reads with RWF_NOWAIT, and signals through an empty AIO request, which never blocks. Without an AIO context (`fs.aio-max-nr`), it logs an error and writes as before.

Since 3.0 it signals through an empty io_uring operation, since the AIO context [delayed the daemon's exit](../../vhost-user-proxy.md#measurements).

**Test.** `tests/integration/guests/test_client_isolation.py`: `test_blocking_eventfd_delays_no_other_volume`.
