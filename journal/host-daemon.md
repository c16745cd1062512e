# Host daemon

Figures are from 32 shared cores at load averages of 65–130, with memory-backed disks. `bench/host_daemon.py` repeats
the case of 15 volumes.

## Restart time

QEMU's NBD client reconnects after 1 s and then after 3 s, so a daemon must listen again within 1 s. It therefore
restarts its volumes before it starts gRPC. We expected process start-up to dominate; TLS handshakes did. Each volume
opens four connections through one thread, and the mirror counted that queue as silence of the server.

| Version, four restarts each | Volumes | All listen after | All serve after | False ejections |
| --- | --- | --- | --- | --- |
| First | 15 | 170–250 ms | 920–1,140 ms | 3–5 |
| First | 100 | 370–760 ms | over 2 s | 4–21 in the first 2 s |
| Current | 15 | 95–145 ms | 200–270 ms | 0 |
| Current | 100 | 260–320 ms | 970–1,300 ms | 0 |

Three changes lie between the versions: X25519 instead of P-384 (handshake CPU for 15 volumes fell from 260–410 ms to
70–90 ms), handshakes in request order, and a longer wait for a replica that is still connecting. The last two were not
timed separately, and the machine's load halved between the runs.

## Writes of a disconnected guest

A host that misses a forced detach keeps its mirror for the next assignment. In seed 63079365 the next guest read a block while a write of the disconnected one was in flight, and
the block then changed. Waiting for the mirror to drain would delay the attach without a bound. Reads now include such writes and wait for them, as they do after a reconnection.

## Idle cost

With 15 volumes on 8 threads, checking each volume's status every 500 ms cost 0.6–0.7% of a core for the whole process.
Every 2 s costs 0.4–0.5%, most of it gRPC's timers and the heartbeat. Ejections are pushed by events, so they do not wait
for a check. Resident memory is 41 MB, and 62 MB after load; jemalloc's background thread lowered that to 57 MB, which did
not justify another thread.

## Smaller decisions

| Decision | Reason |
| --- | --- |
| Sockets are named after the volume id | Names of 63 bytes do not fit `sun_path`, and a waiting QEMU must not reconnect to a new volume with a reused name. |
| A stopped mirror closes the connection instead of replying with an error | QEMU never retries an error, but repeats requests after a reconnect. |
| A new NBD connection first closes those that have hung up | Their last writes may still be in a socket buffer. Waiting until older connections drain would let one client that stops reading block all others. |
| Unreported events are in the state file | The first version lost the evidence of ejections when it was killed during a control plane outage. |
| Control calls use the blocking failover client on a thread pool | Failover exists once. The first pool started a thread per call, and 24 of 400 hosts aborted when their machine ran out of process ids. Now only the call fails. |
