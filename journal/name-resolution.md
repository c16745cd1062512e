# Outages of name resolution

## Problem

An independent model tester rebooted a host while the name of its controller did not resolve. After an outage of 50 s, its volume served 21 s after the name was back: gRPC retries a failed
resolution with a back-off of up to 120 s. And a daemon that restarted during such an outage could not reach servers that advertise a name, and exited if its own listen address was one.

## The control plane

| Option | Result |
| --- | --- |
| A channel argument | gRPC 1.51 has none for this back-off. |
| `ChannelResetConnectionBackoff` once a second | Did not recover within 5 s in the test, and took 16 s after the 50 s outage. In gRPC's source, a reset cancels the resolver's timer, and a cancelled timer starts no lookup. |
| Replacing every failed channel once a second | Rejected on paper: it could abort the long handshakes of a fleet that connects at once. |
| **Looking the name up while the channel has failed, and replacing the channel when the result changes** | Recovers at the next heartbeat, which is at most 2 s away. |

The lookup runs on its own thread, so a name server that drops queries delays no call. gRPC is also told to use `getaddrinfo`, so both agree on what a name means.

## The data path

The resolver already answered from its last result during an outage, but kept it in memory. That cache is now one object per process, which the host also stores in its memory-backed `run_directory`. An
outdated address is harmless: a connection names its disk and its replica, TLS checks the server's name, and each attempt refreshes the entry.

Controllers and a migration's other host are not cached across a restart. Guests need no controller, but a standby's forwarded reads wait for the name.

## Lost queries

An independent model tester used a name server that drops queries, where the tests had a lookup that fails at once. A restarted host served its guests after 0.2 s, but listened for controllers only after 20 s:
it waited for the lookups of its two listen addresses, although both were cached. It now waits 500 ms for a cached name. After such an outage, a host reached its controller in 4.1 to 5.2 s, which is the resolver's wait for its last lost query.

That missed the 5 s, by as much as the resolver's timeout. Lookups now overlap, at most one per 500 ms, and also run while the first channel is still connecting. The replacement channel gets numeric addresses, so it
needs no lookup of gRPC's own, which could wait behind the lost one. With a resolver timeout of 30 s, the test's volume did not serve within 5 s before, and does now.
