# A closed NBD connection's write landed after a later vhost-user write

**Found by** an independent model tester of the clients.

**Symptom.** The last write of an NBD connection that closed at its bounds replaced that of the next client.

**Cause.** Only a new NBD connection first submitted the final writes of sessions that had hung up.

**Fix.** Both front ends admit clients through one path, which first closes such sessions.

**Test.** `tests/integration/migration/test_old_client_writes.py`: `test_final_nbd_write_precedes_later_vhost_user_connection`.
