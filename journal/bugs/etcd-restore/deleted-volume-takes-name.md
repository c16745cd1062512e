# A deleted volume took its successor's name

**Found by** an independent model tester who followed earlier leads.

**Symptom.** Two removed servers returned with the replicas of a deleted vol0. After `declare-restore`, vol0 served that volume's data.

**Cause.** Of two volumes with one name, the recovery preferred the one with at least as many replicas.

**Fix.** The positions in the labels order the two volumes, and the name moves only to the later one. A volume whose last position and deletion etcd still has is not recovered at all. Term ids now follow the clock, so that positions of two histories compare.

**Wrong guesses.** The first version took the layout revision for a time. A verification adds up to 35 minutes to it, and a simulator seed with two restores gave the name to the earlier volume. A position that etcd still has does not prove a deletion by itself either, since expiring leases reuse lost revisions before any controller starts.

**Test.** `test_orphans_of_a_deleted_volume_do_not_take_the_name` and `test_successor_takes_the_name_of_a_deleted_volume_that_still_has_its_replicas` in tests/integration/etcd_restore/test_restore_names.py.
