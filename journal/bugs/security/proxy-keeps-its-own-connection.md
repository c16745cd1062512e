# A client blocked its volume's vhost-user socket beyond a detach

**Found by** an independent model tester.

**Symptom.** A client passed its own end of the connection as a descriptor, and exited. Every later client was refused, and the proxy outlived the volume.

**Cause.** The proxy held both ends, and ended only when the connection closed.

**Fix.** A proxy without a daemon ends once its client's process has exited. Checking the descriptors would miss one that is in flight inside another socket.

**Test.** `test_proxy_that_holds_its_own_connection_ends_at_the_detach`.

**Cost.** A connection that one process opens for another ends at the first restart or detach after the former's exit. No daemon could have revoked it.
