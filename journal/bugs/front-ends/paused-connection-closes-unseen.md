# The unread writes of a closed connection overwrite a later connection's

**Found by** an independent model tester, on real processes of release 3.0.0.

**Symptom.** A client at its memory bound sent a write and `NBD_CMD_DISC`, and closed. A later connection, which was already open, then wrote the same block
and got its acknowledgement. The block ended with the data of the closed connection.

**Cause.** A paused connection has no watcher, and the daemon looks for closed ones only at an accept, a status check or an exchange. It saw the close at the
next reply, and submitted the unread writes behind the later one.

**Fix.** Open; none has been tried.

**Test.** `test_unread_final_write_precedes_the_write_of_a_later_connection`, an expected failure.
