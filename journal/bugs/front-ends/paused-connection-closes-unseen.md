# The unread writes of a closed connection overwrite a later connection's

**Found by** an independent model tester, on real processes of release 3.0.0.

**Symptom.** A client at its memory bound sent a write and `NBD_CMD_DISC`, and closed. A later connection, which was already open, then wrote the same block
and got its acknowledgement. The block ended with the data of the closed connection.

**Cause.** A paused connection has no watcher, and the daemon looks for closed ones only at an accept, a status check or an exchange. It saw the close at the
next reply, and submitted the unread writes behind the later one.

**Fix.** Before a session submits a newly received write, the earlier connections that have hung up are closed. That includes unpaused ones, whose input can be unread too.

**Cost.** One `poll` call per earlier connection and received batch with a write. A single connection pays nothing. It was not measured.

**Test.** `test_unread_final_write_precedes_the_write_of_a_later_connection`.
