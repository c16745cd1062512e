# A handover waited for an owner that could not serve

**Found by** an independent model tester of the clients.

**Symptoms.**

1. A VM migrated away from a host that had lost its storage network. Its first read, and every write after it, waited until the operator detached the source.
2. An owner that had lost the servers never gave the volume back after its client had exited with a write outstanding.
3. With one silent server, the first write after a restart of the source's daemon waited 3 s.

**Causes.** The owner answered the standby's polls, so the read started no handover. The handover of a later write waited until the owner had no
request, which counted forwarded reads and the requests of closed connections. A mirror that opens gives a silent server 3 s unless a request is queued,
and the request waited on the other host.

**Fix.** The owner reports how long its servers have been silent, and the standby counts that as the owner's silence. A handover waits only for the
requests of a local guest; a detach gives reads 100 ms. A mirror that is asked to hand over uses the deadlines of a queued request.

**Missed at first.** A second independent model tester restarted the isolated source's daemon, and the handover hung again: a restarted mirror never gave
the volume up before it had opened. It now does if its detach can report the record and the marks of its state file.

That tester also measured 3 to 4 s in the second case, because the detach gave the abandoned write 3 s. It now gives up after 400 ms in which no server answers.

**Tests.** The first four in `tests/integration/migration/test_handover_faults.py`.

**Final writes.** A third independent model tester found that the writes before an `NBD_CMD_DISC` blocked the handover of such an owner, since they must run. Dropping them
would have turned a hang into a loss. During a migration the router now keeps a copy of each running write. After 500 ms without an answer from a server, it holds the final ones
as a standby does, so they run when that host reaches a server again, and omit what the peer has written. The standby's write waited 0.7 to 1.0 s in seven runs.
Tests: `test_final_write_on_an_owner_that_reaches_no_server_blocks_no_handover`, `test_final_write_that_a_handover_leaves_behind_runs_below_later_writes`.

The handover still waits, as it does for a connected client, if the peer cannot order the write: it runs an older release, or the write precedes the hosts' first exchange.
It also waits for such a connection's reads, and for writes that a volume limit held back until after the close.

**Still open,** found by an independent model tester of the fixes. The fix lets the write be dropped, without a log line, if the new owner writes any range and its daemon then restarts
(`test_final_write_on_a_former_owner_survives_a_restart_of_the_new_one`). It was kept: that takes a second fault, while the hang took one, and the forced detach that ended the hang
dropped the same write. The handover also waits for the write of a connection that has closed without `NBD_CMD_DISC` (`test_abandoned_write_beside_a_final_write_blocks_no_handover`).

**Since 3.0,** [client-fencing.md](../../client-fencing.md) replaces the open cases above, and some of their tests.
