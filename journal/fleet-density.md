# The 2 s at the customer's density

**Question.** Do the 2 s hold with 400 replicas per server and 500 IOPS per host, when every server has its own kernel, disk and link, and is no healthy replica ejected?
One machine cannot answer it. There, all servers share one disk, which saturates at a fraction of this load, and one scheduler, so no server is slow while its peer is fast.
Loopback has no queue either, so the send window never shrinks. [Earlier runs](real-fleet.md) on 113 machines had 966 false ejections and waits of 63 s, with the old overload control.

**Smallest cluster.** 13 servers, 11 machines with 16 hosts each, and one control machine: 2,640 volumes, 406 replicas per server, 88,000 IOPS. A frozen server then affects 15% of the volumes.
Larger clusters have the same load per machine, and add only more connections per server and a worse slowest machine. They follow only if this size passes or leaves the question open.
