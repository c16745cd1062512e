# `events --follow` missed the events after a restore of etcd

**Found by** an independent model tester of the operator's tools.

**Symptom.** The first events after a restore, among them `etcd_restored`, were never printed.

**Cause.** The command asks for events after a sequence, which is a revision of etcd. A restore reuses revisions.

**Fix.** If the last sequence has fallen or the reply's new `restore_id` has changed, the command lists the log again, and also prints the events that are later in time than the last one printed.

**Test.** `test_follower_prints_the_events_after_a_restore` in tests/integration/operations/test_status.py.
