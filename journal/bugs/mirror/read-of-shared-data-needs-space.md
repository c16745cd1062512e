# On full disks, a read of shared data waits for space

**Found by** an independent model tester of request histories.

**Symptom.** A guest's overwrite of data that a snapshot shares got `ENOSPC`. During a move, a read of that block then waited 32 s, until the move had ended. After a restart of the host daemon, such reads waited 3.6 to 25 s on disks with a latency of 10 ms.

**Cause.** The refused write leaves its blocks unreconciled: a resync target may have stored it, or it is in the intent. The read writes them back, which needs a new extent and fails, and the read restarts every 25 ms. Each failed write-back raises `VolumeDivergence::change_count`, which interrupts the comparison that would find the replicas equal.

**Fix.** Open; none has been tried.

**Test.** `test_read_of_shared_data_on_full_disks_needs_no_space`, an expected failure.
