# A daemon restart while a vhost-user device was stopped hung the disk with QEMU 7.2

**Found by** independent model testers of the clients.

**Symptom.** After a restart during a pause, the disk hung at the resume. After one during the boot or before an incoming migration, it hung at the next restart, at any later time.

**Cause.** QEMU before 9.1 skips its cleanup if the connection ends while the device is stopped. QEMU 7.2 also removes its handler for new connections for good.

**Rejected.** Without memory slots QEMU would send its memory at the resume, but the next restart would still hang, and guests would be limited to 8 regions. Closing the broken connection later reaches no handler.

**Fix.** QEMU must not see the end while the device is stopped. A process per connection shares the socket and outlives the daemon. It answers the first messages of the next start and closes the socket, and QEMU reconnects as after any crash. The first request then waits 1 s. Nothing in the protocol identifies 9.1, so every QEMU gets a keeper.

A tester found that the next daemon then admitted a second QEMU. The keeper now holds a lock, which counts as a connection (`test_paused_guest_keeps_its_disk_through_a_restart`). The same tester found two more gaps. A restart during the drain of a pause still hung QEMU 7.2, so the keeper now finishes that stop (`test_disk_works_after_daemon_restarts_while_a_pause_drains`). And a keeper let a destination run [without its dirty log](restart-loses-dirty-log.md), so it now waits while the daemon's file `<volume id>.blocked` exists.

**Test.** `tests/integration/migration/test_migration_restarts.py`: `test_disk_works_after_daemon_restarts_during_pause`, `test_disk_survives_further_restart_after_daemon_crashes_before_its_start`.

Still open: a keeper that dies with the daemon, as in a container (`test_disk_works_after_socket_keeper_dies_with_the_daemon`, an expected failure). Only a process outside the daemon's could hold the socket.

A keeper knew only what its session had read. So a restart hung a disk that QEMU was about to stop: the second disk of a VM whose first one was draining, or any disk of a stalled daemon. Independent model testers of the clients found both. Such a keeper now waits 10 ms for a stop message, and up to 500 ms while another keeper of that QEMU holds a lock that marks a stop. It does not know the ring index, so it gives an empty reply, after which QEMU uses the used index (`test_two_disks_work_after_daemon_restarts_while_a_pause_drains`, `test_disk_works_after_a_pause_while_the_daemon_is_stalled`).

Also open: a daemon that dies while QEMU 7.2 initializes a reconnect (`test_disk_works_after_daemon_dies_during_a_reconnect`, an expected failure). QEMU then skips the same cleanup. No keeper exists yet, and none can for a connection that the daemon has not accepted. This may explain one hang in about 115 rounds of a tester's script, whose second restart coincides with QEMU's second retry; that run was not reproduced.

Since 3.0, [a proxy](../../vhost-user-proxy.md) keeps the connection open, and replaces the socket keeper.
