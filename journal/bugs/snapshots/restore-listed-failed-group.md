# A restore of etcd listed the snapshots of a failed group

**Found by** the project's own documents, and reproduced by an independent model tester.

**Symptom.** Two cuts of one member were ready without the other member, whose disks had been frozen.

**Cause.** The host confirmed each member by itself, and a copy did not name its group.

**Fix.** Nothing is confirmed until each member is sealed, and only the last attempt keeps the name. A failure between two confirmations can still leave a valid snapshot of some members. That is **open** (`test_restore_lists_all_members_of_a_group_or_none`); see [the orders](../../snapshot-orders.md#groups).

**Test.** `test_restore_lists_no_member_of_a_group_whose_other_volume_was_frozen`, `RestoreKeepsTheNameOnlyForTheLastAttemptOfAGroup`.

**Cost.** A group's confirmations wait for its slowest seal. Guests do not.
