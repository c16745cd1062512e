# A refused command gave up the awaited owner

**Found by** an independent model tester of the operator's tools.

**Symptom.** During a recovery, a takeover by an unknown host failed, and yet disconnected the guest. So did a forced detach of another host.

**Cause.** Both gave up the owner before they checked their arguments.

**Fix.** A takeover checks its host and its request id first. A forced detach gives up the owner only without `--host`. If the verification then waits for something else, the command withdraws its request before it fails.

**Test.** `test_takeover_ends_the_wait_for_an_unregistered_host` and `test_failed_takeover_keeps_the_awaited_owner` in tests/integration/etcd_restore/test_restore_hosts.py.
