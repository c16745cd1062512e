# A crash in `std::thread::detach`, and a relay that starved itself

Both were found while running a rack partition with 96 volumes on a local cluster.

**Symptom.** In one of three runs every connection to the controller was refused. In the other two, 13 and 47 of 48 takeovers reported a server as unreachable that was outside
the partition, and in the second 42 volumes stayed stalled until the heal. Earlier runs had shown the same, and CPU shortage was assumed without a diagnosis.

**Cause of the refusals.** The kernel logged a segmentation fault of a `sidewinder` process in libc at that time. The bytes at the fault are those of `pthread_detach`: a compare-and-swap on the
thread's descriptor, and then a read of its flags. Once the swap has marked the thread as detached, a thread that is ending frees its stack, which holds that descriptor. The relay detached one thread per connection, and
many ended at once. No core file was kept, so the relay is inferred: it starts hundreds of short threads a second in such a run, and it listens on the controller's advertised port.

The host daemon used the same call for name lookups, its call pool, the vhost-user proxy and the unmapping of guest memory. `TryStartDetachedThread` creates a thread as detached, so no such call follows.
The race is a few instructions wide, and has no test.

**Cause of the stalls.** To learn a connection's source, the relay read every descriptor of every node, once per connection. A partition makes hundreds of connections reconnect continuously. One scan now serves all
connections that wait for it. [Failure domains](../../failure-domains.md) has the runs after the change.
