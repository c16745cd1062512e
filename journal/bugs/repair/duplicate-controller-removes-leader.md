# A second start of a controller left no leader

**Found by** an independent model tester of the guards.

**Symptom.** After the second process had ended, `status` showed no controller and good health, and a drain never ran.

**Cause.** The duplicate put the controller's key under its own lease. The original wrote the key again only when its content changed.

**Fix.** The record has a process id, and a controller writes its key whenever etcd lacks it or has another id. A process that sees the id that it displaced come back is the duplicate: it logs `duplicate_refused`, refuses heartbeats, and waits for the key to expire. This needs no address of the predecessor, and a restart does not wait.

**Test.** `tests/integration/control_plane/test_node_presence.py`: `test_second_controller_with_one_name_leaves_the_first_in_charge`, whose variant with a failed start is a race and passed once without the fix, and `test_controller_restores_its_key_after_a_duplicate_has_removed_it`.
