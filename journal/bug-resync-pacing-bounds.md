# Pacing held writes too long, or too briefly for a resync to end

**Found by** an independent model tester of waits, and another of media faults.

**Symptom.** Writes were held for over 2 s in a burst, or waited 6 s behind the backlog of a joining replica. With 96 MiB queued, or a far slower target, the resync never ended.

**Cause.** The hold grew with the source's tail latency, and shrank as pacing emptied its queue. A join ignored the acknowledged writes still queued at the target.

**Fix.** A hold lasts at most 900 ms, or up to 1.9 s with 24 MiB held, and longer only if the volume has its own queue of over 1 s on the source. Limits of two and three times
that queue released writes in batches, and the target never caught up. A target joins only without a backlog. A far slower one paces the guest after 6 minutes without progress,
by when the controller would have replaced it.

**Test.** `SlowTargetTest`, and the tests of a deep write queue, a slow target and its backlog in `tests/integration/cases/test_request_progress.py`.
