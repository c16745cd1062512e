# A restore of etcd deleted a confirmed snapshot of a group

**Found by** an independent model tester.

**Symptom.** After a restore from a backup taken during `snapshot create`, one member was not listed, and its copies were deleted.

**Cause.** The backup had that member with an id but still hidden. The verification dropped only records without an id, so it expired.

**Fix.** The verification drops every unfinished member, and adopts its copies. An adopted cut also no longer causes the deletion of another cut of its request on a replica that answers later.

**Test.** `RestoreListsAMemberOfAGroupThatTheBackupHides`, `ReplicaThatARestoreHasMissedStillAddsItsSnapshots`.
