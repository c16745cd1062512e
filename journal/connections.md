# Two connections per replica

**Problem.** A frozen disk must hold up no request for another disk, and a progress poll must not queue behind data. Host
and server threads share nothing, so a connection should join exactly one host thread to one disk thread.

These options were compared by arithmetic for the target fleet; only the last was built.

| Option | Connections per host; per server | Against |
| --- | --- | --- |
| One per host and server, multiplexed | about 29; 380 | Each request crosses threads twice on each side. Needs flow control per replica inside the connection. Polls still queue behind 256 KiB writes. |
| One per replica, polls over UDP | 30; 400 | A second security mechanism, and membership records still queue behind data. |
| **A stream and a control connection per replica** | 60; 800 | Twice the handshakes and sockets. |

A host's 30 replicas are spread over 300 servers, so two of them rarely share a server: multiplexing would save about 5% of
the stream connections and would almost never batch two volumes into one packet.

The client sends the disk id before the TLS handshake, so one port serves all disks and the address in a state file stays
valid when a server's thread count changes. The control connection is opened with the stream, since 400 handshakes at the
start of a freeze would use up the detection time.

**Reconnecting.** TCP's retransmission back-off outlasts a partition, so a poll that is unanswered for 1.5 s replaces both
connections. That cannot repeat the six-minute hang, because the request's clock belongs to the write and not to the
connection.
