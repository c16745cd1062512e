# The first heartbeat crashed a server whose disk had disappeared

**Found by** an independent model tester of media faults.

**Symptom.** A server that restarted without a controller, and then lost a disk, ended with SIGSEGV when the controller returned.

**Cause.** The closed disk's last report had a mount that etcd had not seen, so the heartbeat posted a mark check to its null service.

**Fix.** That of [the connection crash](closed-disk-connection-crash.md).

**Test.** `test_first_heartbeat_after_a_disk_has_disappeared` in tests/integration/disks/test_disk_supervision.py, which fails at da9f91e.
