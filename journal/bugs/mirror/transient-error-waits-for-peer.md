# After a transient error, a request waited for the stalled peer

**Found by** an independent model tester of request histories.

**Symptom.** One server was frozen, and the other failed for 0.3 s. The request got no answer.

**Cause.** A replica that had failed a request never got it again.

**Fix.** Reads are retried there every 250 ms. A write is sent again once that disk works.

**Test.** `test_request_is_retried_after_a_transient_error` in `tests/integration/overload/test_request_progress.py`.

## Overlapping writes

**Symptom.** An independent model tester of the core kept several writes to one offset outstanding, and a third of them got EIO after the frozen peer's ejection.

**Cause.** A failed write was not sent again once the disk had stored a later one in its range, which it would have overwritten.

**Fix.** The retry carries the later writes' data in the sectors that they share. Sending those writes again was rejected: the disk would show older data in between, and a write could have two replies outstanding.

**Failed attempt.** Merging alone gave a scrub mismatch in one of 3,000 simulator seeds. A retry can be sent again after a reconnection, or to the other replica once a later write has completed. So each resend merges too, such writes complete in order, and no copy is made while one is unanswered.

**Test.** `RequestProgressTest.WriteIsRetriedBelowALaterOne`.

## Long discards

**Symptom.** A discard of over 256 KiB still got EIO in that case, since its merged data does not fit in a frame.

**Fix.** Its retry is one request per later write's part and one per run of zeroes, and their replies count as one. A write can be answered before the parts that it does not overlap, so overlapping writes
complete in order until the discard has. No test reaches the reconnection that needs this order.

**Test.** `RequestProgressTest.LongDiscardIsRetriedBelowALaterWrite`, `RetryOrderTest`, and `test_long_discard_is_retried_below_later_writes` in `tests/integration/overload/test_request_progress.py`.
