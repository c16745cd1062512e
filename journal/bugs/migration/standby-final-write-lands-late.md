# A write before NBD_CMD_DISC on the standby overwrote a later connection's write

**Found by** an independent model tester of live migration.

**Symptom.** A client wrote on the standby and disconnected. Its write landed after one that a later client had made on the owner.

**Cause.** Such a write must still run, so it waited for the handover, and the owner did not know of it.

**Fix.** A host exchanges its held writes with its peer when it admits a client, and a held write omits the sectors that were replaced since. A silent peer delays a new connection by up to 700 ms.

Hosts that could not reach each other still had no order. Now each logs its last 262,144 writes, and a closed connection's write waits for an exchange, which dates it by its age. Dating every held write in that way was rejected: a loop's cached clock can make a write look older than it is, and an acknowledged write would then be omitted.

**Test.** `tests/integration/migration/test_old_client_writes.py`: `test_final_write_on_standby_precedes_later_connection_to_owner`, `test_final_write_on_standby_precedes_later_connection_in_partition`.

An independent model tester of the clients found four more faults, which `test_old_client_writes.py` covers:

- The owner's log of writes began empty after a restart, and was taken as complete. The state file now bounds the time of the last write, and an older final write is discarded (`test_final_write_on_standby_spares_a_write_before_the_owners_restart`).
- A stalled standby dated a write by when it read the socket. Input that follows a stall is now dated by the stall's start (`test_final_write_on_standby_spares_a_write_that_it_was_not_told_of`).
- A write that the owner had once confirmed ran although the hosts had since lost contact. It now needs a recent answer (the same test).
- A stalled owner took a closed connection's write for a resumed source, and failed the standby's client. It dates the write in the same way (`test_final_write_on_stalled_owner_fails_no_later_client`). The first version did so for open connections too, so a tester's resumed source superseded nothing (`test_source_on_a_stalled_host_supersedes_the_destination`).

**Still open.** Those bounds can drop a final write that nothing replaced: if the owner wrote within 200 ms before its daemon died, or wrote that range during the standby's stall. The order of the two writes is then unknown, and the unacknowledged one yields (`test_final_write_on_a_stalled_standby_follows_an_earlier_write`, an expected failure).

**Two more regressions of the backdating,** found by an independent model tester of the clients. A client that disconnected within 200 ms of a stall's end had its
acknowledged write backdated, and the abandoned destination overwrote it. And a client that kept its socket after `NBD_CMD_DISC` was backdated too late, so a later client got `EIO`.
Writes are now backdated at that request or at the close, and only if none has completed since the stall. A first attempt compared with the stall's nominal start, which
also counted completions just before it. Tests: `test_acknowledged_write_after_a_stall_is_kept_if_its_client_disconnects` and
`test_final_write_of_a_client_that_awaits_the_close_fails_no_later_client`.

An independent model tester of the final changes got that `EIO` again with two such connections: the backdating of the second took the first one's write as recent.
Each connection now keeps its backdated time (the same test, with `connection_count=2`).

**Since 3.0,** [client-fencing.md](../../client-fencing.md) replaces the open cases above, and some of their tests.
