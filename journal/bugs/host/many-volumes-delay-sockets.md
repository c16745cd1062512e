# With 300 volumes on a host, a daemon restart cost NBD guests 3 to 7 s

**Found by** an independent model tester of the clients.

**Symptom.** The last sockets returned after QEMU's first retry.

**Cause.** The daemon restored one volume at a time, behind the work of the mirrors that were already opening.

**Fix.** It listens on every socket first. A client that connects meanwhile waits for its volume's start. With 300 volumes and the whole cluster on 3 busy cores, the last socket now listens after 0.5 s. Guests there still waited 2.5 to 3.4 s, since the mirrors open at about 110 per second.

**Still open.** The rest is CPU time. On 4 cores for the whole cluster, guests waited 2.4 to 3.1 s, while the host used 12 to 15 ms per volume, the servers 11 to 14 ms and the control plane 5 to 7 ms. Opening the volumes in another order helps no host whose guests are all active. `test_restart_with_many_volumes_on_one_core_meets_the_wait_limit` is an expected failure.

**Hang on one core.** With the whole cluster on one core, 73 volumes opened in 5 s and none in the next 55 s. All handshakes ran at once, and a link replaces its connection after 1.5 s without a reply, so none finished. Each connector thread now runs 16 handshakes per server, and the others wait in order. A link's timeouts start at the last handshake that finished with its server.

That alone ejected 31 to 111 replicas at the attach, because the queues of the two servers drifted apart by over 1 s. If even the first replica took over 1 s, the attach now waits as long again for the other, at most 3 s, provided that handshakes with its server finish. All volumes open, in 9 to 15 s. Cost: such a late attach ejects a slow replica up to 2 s later.

**Regression**, found by an independent model tester of the fix. The first version waited for as long as those handshakes went on, and ejected nothing on one core. Beside a server with a link of 20 KB/s, guests then waited 13.5 s instead of 3.9 s. With the bound they wait 4.3 s. On one core, with all 300 guests writing, 5 healthy replicas were ejected (`AttachTimeoutTest.LateAttachWaitsForABacklogOfHandshakesAsLongAsForTheFirstReplica`, for the bound).

**Test.** `tests/integration/guests/test_guest_limits.py`: `test_every_socket_listens_before_a_restarted_daemon_opens_a_volume` and `test_restart_with_many_volumes_on_one_core_opens_all`. `TransportTest.BacklogOfHandshakesDoesNotTimeOutTogether`.
