# The daemon keeps an unplugged DIMM's memory

**Found by** an independent model tester, on real processes of release 3.0.0.

**Symptom.** After a vhost-user VM had unplugged a DIMM, the daemon still mapped all of it until the VM was paused.

**Cause.** `Virtqueue::ring_memory_` holds every region that existed at the start of the queue, and not only those of its rings.

**Fix.** Open; none has been tried.

**Test.** `test_daemon_unmaps_a_removed_dimm`, an expected failure.
