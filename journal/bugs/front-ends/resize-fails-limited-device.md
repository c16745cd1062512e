# A resize failed the requests of a block device (partly open)

**Found by** an independent model tester.

**Symptom.** On Linux 6.12, `volume resize` failed requests with `EIO` if the volume's limit delayed them by over 8 s.

**Cause.** The test that defers a resize ignored the wait for a limit, and the resize's timeout then closed the connection.

**Fix.** During a resize, a limit delays no request by more than 1 s. Deferring would never grow such a device, and the queue could still build up after the test.

**Still open.** Requests fail if the daemon stops, or the volume stalls for 8 s, during the resize. [client-guards.md](../../client-guards.md) has the options.

**Test.** `test_resize_fails_no_request_behind_a_limit` and `MaxDelayBoundsTheWaitAndLeavesNoDebt`. `test_daemon_that_is_killed_during_a_resize_exits` is an expected failure.

**Cost.** The volume can exceed its limit for a few seconds.
