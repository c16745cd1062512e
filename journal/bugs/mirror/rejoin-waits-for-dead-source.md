# A finished rejoin waited for its dead source

**Found by** an independent model tester of the core.

**Symptom.** The guest hung beside a replica that had every write, until the host daemon was restarted.

**Cause.** A rejoin was committed without its source only if that failed the record, not if it was silent.

**Fix.** A stalled or unreachable source counts too.

**Test.** `test_rejoin_is_committed_without_a_dead_source` in `tests/integration/overload/test_request_progress.py`.
