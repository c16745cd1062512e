# A resize succeeded while the host daemon was down

**Found by** an independent model tester.

**Symptom.** The restarted daemon offered the old size until its first heartbeat, or for as long as the controllers were down. An NBD client keeps the size that it gets first.

**Cause.** The resize ignored a failed delivery to the host, and a daemon restarts from its state file alone.

**Fix.** A resize is refused unless the owner answers, and is confirmed only once the owner reports the new size. Making the daemon ask first would make its restart depend on the control plane.
A standby is not required: it [learns the size from the owner](bug-standby-misses-resize.md), and a migration to a lost host must not block a resize.

**Test.** `test_restarted_host_offers_the_size_that_commands_have_confirmed` in tests/integration/cases/test_restarted_owner.py.
