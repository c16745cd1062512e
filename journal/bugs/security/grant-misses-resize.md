# A replica that had missed a resize refused the new range

**Found by** a model that read the code of the servers' size check, and reproduced on real processes.

**Symptom.** A stale replica missed a resize, and its server reached the host but no controller. It refused every write beyond the old size, so its resync never ended.

**Cause.** A server learns the size from a label, from its heartbeat or from the host's grant. The host kept the grant of its attach.

**Fix.** A host whose grant states less than its layout's size reports that it has none, and gets a new one with that heartbeat. A refused write already reopens the stream, which presents the new grant.

**Test.** `test_replica_that_no_controller_reaches_accepts_the_new_range` in tests/integration/security/test_former_owners.py.
