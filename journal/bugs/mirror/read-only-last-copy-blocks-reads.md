# After a host restart, a read-only last copy served no read

**Found by** the developers, who documented it.

**Symptom.** Every request waited for the rebuild, although the disk could be read.

**Cause.** The host held all requests until a replica had stored the attach's record.

**Fix.** Reads start once etcd has the record, which likewise keeps a later attach from choosing another replica. Writes still wait.

**Rejected.** Serving reads at the commit: an unseen replica may hold a later rejoin record, and a takeover could then undo an unacknowledged write that a read has returned. So reads still wait while the control plane is down.

**Test.** `test_read_only_last_copy_serves_reads_after_a_host_restart` in tests/integration/overload/test_request_progress.py.
