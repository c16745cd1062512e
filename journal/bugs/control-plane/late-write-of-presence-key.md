# A late write left a presence key wrong for good

**Found by** an independent model tester of the operator's tools, and an independent model tester who followed up leads.

**Symptom.** After a short partition of an etcd follower, a running server stayed down and lost its replica, or a dead one stayed up and was never rebuilt.

**Cause.** A put or delete that had timed out committed after the opposite write. The controller trusted its memory of what it had written.

**Fix.** Four times a second, a controller compares its keys in the cache with the heartbeats that it gets, and corrects both directions. Conditions on the writes would not suffice, since a key that is absent again looks as it did before.

**Test.** `tests/integration/control_plane/test_node_presence.py`: `test_late_delete_of_a_presence_key_is_undone`, `test_late_put_of_a_presence_key_is_undone`. They send the late write themselves, since the partition produces it only in some attempts.
