# With a blocked stderr, invalid UTF-8 hung a controller thread

**Found by** an independent model tester of the access guards.

**Symptom.** `/volumes?search=%ff` got no reply, and the controller ignored SIGTERM.

**Cause.** protobuf wrote its complaint directly to stderr.

**Fix.** Its log goes through the daemon's non-blocking logger, as gRPC's does.

**Test.** `test_invalid_utf8_does_not_wait_for_a_blocked_stderr` in tests/integration/security/test_daemon_input.py, which fails at da9f91e.
