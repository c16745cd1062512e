# After a restore of etcd, a clone's last replica was deleted

**Found by** an independent model tester who followed leads.

**Symptom.** One server missed the label of a clone's commit, and the other was destroyed. The leader deleted the remaining replica without an event.

**Cause.** Both the search and the audit took a replica that no host had opened for an empty one.

**Fix.** The search recovers a clone if one of its replicas is not found, since that may have had the label. After any restore, the audit reports an unknown clone as an orphan instead of deleting it.

**Cost.** A restore can bring back the clone of a failed command. `StoredReplica.is_clone` is new.

**Test.** `RecoversACloneWhoseCommitMayBeOnAReplicaThatWasNotFound` in tests/unit/policy.
