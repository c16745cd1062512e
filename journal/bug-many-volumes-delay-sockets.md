# With 300 volumes on a host, a daemon restart cost NBD guests 3 to 7 s

**Found by** an independent model tester of the clients.

**Symptom.** The last sockets returned after QEMU's first retry.

**Cause.** The daemon restored one volume at a time, behind the work of the mirrors that were already opening.

**Fix.** It listens on every socket first. A client that connects meanwhile waits for its volume's start. With 300 volumes and the whole cluster on 3 busy cores, the last socket now listens after 0.5 s. Guests there still waited 2.5 to 3.4 s, since the mirrors open at about 110 per second.

**Still open.** The rest is CPU time. On 4 cores for the whole cluster, guests waited 2.4 to 3.1 s, while the host used 12 to 15 ms per volume, the servers 11 to 14 ms and the control plane 5 to 7 ms. Opening the volumes in another order helps no host whose guests are all active. With the whole cluster on one core it is a hang: 58 volumes opened in 6 s and none in the next 10 s, and in another run a read waited for over 120 s. All handshakes run at once, and a link replaces its connection after 1.5 s without a reply, so none finishes. A limit on concurrent handshakes per server should end that. It was not tried, since it changes the timing on which an attach ejects a replica. `test_restart_with_many_volumes_on_one_core_meets_the_wait_limit` is an expected failure.

**Test.** `tests/integration/cases/test_guest_limits.py`: `test_every_socket_listens_before_a_restarted_daemon_opens_a_volume`.
