# On full disks, a refused write to shared data blocks a resync

**Found by** an independent model tester of request histories.

**Symptom.** While one server was stopped, an overwrite of data that a snapshot shares got `ENOSPC`. That server's replica was still stale 70 s after its return, although the only block that it lacked needed no space.

**Cause.** `WritePath::Submit` marks the range as dirty for the stale replica, and the refusal does not undo that. `BlockCopier` copies the inherited data without a comparison, which needs a new extent in the target's head. The `ENOSPC` disconnects the target, and each further attempt repeats that. [A read's write-back](read-of-shared-data-needs-space.md) rewrites equal inherited data too.

**Fix.** Open; none has been tried.

**Test.** `test_refused_write_to_shared_data_blocks_no_resync`, an expected failure.
