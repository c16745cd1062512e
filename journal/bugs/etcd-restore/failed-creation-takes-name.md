# A failed creation took a volume's name

**Found by** an independent model tester of restores, and again by one who crashed a controller during a creation.

**Symptom.** After a restore, or only `declare-restore`, vol0 read as zeroes with health ok, and the real volume was `vol0-ID`.

**Cause.** The replicas of a creation that never reached etcd had the same labels as those of a real volume, and the tie for the name went to the volume that etcd lacked.

**Fix.** A creation returns only after a label holds a position at which etcd had the volume. Replicas without one, which no host has opened, stay orphans.

**Cost.** One more round of label writes per creation.

**Test.** `test_failed_creation_does_not_take_the_name` and `test_creation_of_a_crashed_controller_does_not_take_the_name` in tests/integration/etcd_restore/test_restore_names.py.
