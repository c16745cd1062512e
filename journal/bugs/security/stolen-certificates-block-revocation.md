# About ten stolen certificates left no thread for `certificate revoke`

**Found by** a model reviewer; the security manual listed it as a limit (K56).

**Symptom.** In a unit test, the stalled calls of twelve hosts made every other call fail. A revocation did not end those calls either.

**Cause.** Each node may take half of the free threads, and nothing was reserved.

**Fix.** A server has two more reserves of an eighth each. One serves nodes that have no other call, so heartbeats continue. Nodes cannot use the other one. A revocation cancels
a node's calls beyond its first eight; watching those too would add a global lock to every heartbeat.

**Open.** Connections without a certificate keep a descriptor until gRPC's handshake timeout, so enough of them block new callers. gRPC owns the socket from the accept on, and reports no end of the handshake,
so the listener cannot tell which to close. A shorter timeout fails when a whole fleet connects at once (journal/control-plane-scale.md), and a limit per address fails behind a NAT. No code was tried.

**Tests.** `StalledCallTest.*`. `test_connections_without_a_certificate_do_not_block_a_revocation` is expected to fail.

**Cost.** Up to a quarter more threads under overload.
