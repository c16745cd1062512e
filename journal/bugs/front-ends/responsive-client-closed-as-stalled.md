# A responsive NBD client is closed as stalled

**Found by** an independent model tester, on real processes of release 3.0.0.

**Symptom.** Both servers paused for 1.3 s while connections waited for the volume's memory. At the resume, the daemon closed a connection whose client only
waited for its replies. Its requests failed.

**Cause.** `Session::CompleteWithStatus` does not reset `last_progress_time_`. Timers run before flushes, so `CloseStalledSession` can see a reply that was
just queued together with the time of the last input.

**Fix.** A reply without a payload starts the stall's time too.

**Test.** `test_client_that_waits_for_the_servers_is_not_closed_as_stalled`.
