# Deep reads waited 15 s for a frozen disk

**Found by** an independent model tester of waits.

**Symptom.** With 32 MiB of reads outstanding, those on a frozen server were never hedged.

**Cause.** A hedge needed credit on the survivor, and new reads took each freed credit first.

**Fix.** A hedge waits in the survivor's channel, ahead of newer reads.

**Test.** `test_deep_reads_leave_a_stalled_disk` in `tests/integration/overload/test_request_progress.py`.
