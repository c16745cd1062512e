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

**Tests.** The first four in `tests/integration/cases/test_handover_faults.py`.

**Still open.** The writes before an `NBD_CMD_DISC` must run, so on an owner that reaches no server they block the handover until `volume detach --force`. A third
independent model tester found that. No fix was tried: `test_final_write_on_an_owner_that_reaches_no_server_blocks_no_handover`.
