# A standby forwarded only 8 reads at a time

**Found by** an independent model tester of the clients.

**Symptom.** 128 reads on disks that answer in 300 ms took 3.8 s.

**Cause.** Each of 8 calls carried one read.

**Fix.** A call carries all waiting reads, up to 32 MiB. An owner of an older release still gets one per call.

**Test.** `tests/integration/migration/test_standby.py`: `test_standby_forwards_a_deep_read_queue_on_slow_disks`.
