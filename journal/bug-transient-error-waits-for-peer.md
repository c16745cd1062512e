# After a transient error, a request waited for the stalled peer

**Found by** an independent model tester of request histories.

**Symptom.** One server was frozen, and the other failed for 0.3 s. The request got no answer.

**Cause.** A replica that had failed a request never got it again.

**Fix.** Reads are retried there every 250 ms. A write is sent again once that disk works, unless it would land on a later write.

**Test.** `test_request_is_retried_after_a_transient_error` in `tests/integration/cases/test_request_progress.py`.
