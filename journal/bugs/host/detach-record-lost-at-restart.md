# A handover waited for a stopped server after the source's daemon restarted

**Found by** an independent model tester of live migration.

**Symptom.** The destination's first write waited for a server that was down, although the source had detached cleanly.

**Cause.** A mirror erases its state before it reports the detach. A daemon that restarted in between had nothing to report, so the volume stayed unclean.

**Fix.** The state file keeps the last record until a controller has answered. The next daemon reports it before it counts as a standby.

**Test.** `tests/integration/migration/test_standby.py`: `test_handover_needs_one_server_after_source_daemon_restarts`.
