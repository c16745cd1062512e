# A refused command gave up the awaited owner

**Found by** an independent model tester of the operator's tools.

**Symptom.** During a recovery, a takeover by an unknown host failed, and yet disconnected the guest. So did a forced detach of another host.

**Cause.** Both gave up the owner before they checked their arguments.

**Fix.** A takeover checks its host and its request id first. A forced detach gives up the owner only without `--host`.

**Test.** `test_takeover_ends_the_wait_for_an_unregistered_host` in tests/integration/cases/test_restore_hosts.py.
