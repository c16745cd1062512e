# A server that registered as the search ended was never searched

**Found by** a model's sweep of simulator seeds (7024550).

**Symptom.** After a restore of etcd, a volume whose only replica was on that server never returned, and no check said so.

**Cause.** A server's record without a `search` field counts as searched once the search has ended, as an earlier release stored it. A server that registered between the leader's last look and its commit had such a record.

**Fix.** Each heartbeat gives the record that field.

**Test.** `ServerThatRegistersWhileTheSearchEndsIsSearched` in tests/unit/policy/restore_test.cc.
