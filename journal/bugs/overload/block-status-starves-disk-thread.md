# Pipelined block status requests stalled other volumes

**Found by** an independent model tester of the clients.

**Symptom.** 1,024 requests for the map of a fragmented GiB made another host's volume wait 11 s, and ejected its replicas.

**Cause.** The server answered every received allocation query at once, about 10 ms each, on the disk's thread.

**Fix.** A connection queues its guest's queries, and pauses after each in proportion to the ranges that it has listed. A resync's queries are still answered at once: it sends one at a time, and they keep their order with its writes.

**Cost.** The next query waits 52 ms after one that listed 131,072 ranges.

**Test.** tests/integration/overload/test_allocation_queries.py.
