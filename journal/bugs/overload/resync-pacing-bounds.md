# Pacing held writes too long, or too briefly for a resync to end

**Found by** an independent model tester of waits, and another of media faults.

**Symptom.** Writes were held for over 2 s in a burst, or waited 6 s behind the backlog of a joining replica. With 96 MiB queued, or a far slower target, the resync never ended.

**Cause.** The hold grew with the source's tail latency, and shrank as pacing emptied its queue. A join ignored the acknowledged writes still queued at the target.

**Fix.** A hold lasts at most 900 ms, or up to 1.9 s with 24 MiB held, and longer only if the volume has its own queue of over 1 s on the source. Limits of two and three times
that queue released writes in batches, and the target never caught up. A target joins only without a backlog. A far slower one paces the guest after 6 minutes without progress,
by when the controller would have replaced it.

**Test.** `SlowTargetTest`, and the tests of a deep write queue, a slow target and its backlog in `tests/integration/overload/test_request_progress.py`.

## A stall of the source counted as a queue

**Found by** an independent model tester of request histories.

**Symptom.** After a 1.2 s freeze of the source, writes were held for a slower target for 3 to 11 s.

**Cause.** Any source latency over 1 s allowed holds of six times that latency.

**Fix.** Only the time since the last gap of 300 ms between the source's replies counts as a queue. A volume whose own queue on the source really exceeds 1 s is still held longer, since its resync could not end otherwise.
The volume's outstanding writes must also take 1 s at the source's rate: with the gap rule alone, one late write among prompt ones still caused holds of 5 s.

**Test.** `ResyncPacingTest.FreezeOfTheSourceDoesNotLengthenLaterHolds` and the test after it.
