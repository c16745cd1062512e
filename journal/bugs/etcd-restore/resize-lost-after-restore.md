# A confirmed resize was lost

**Found by** a simulator seed, whose check was then loosened, and by an independent model tester who followed earlier leads.

**Symptom.** After a restore and the loss of one server, the volume had its old size.

**Cause.** A detached volume was resized when only one of its two in-sync replicas had stored the size.

**Fix.** A resize needs every in-sync replica, as a write does. The simulator again accepts no shrunken volume.

**Cost.** A detached volume cannot be resized while the server of an in-sync replica is down.

**Test.** `test_confirmed_resize_survives_a_restore_and_the_loss_of_one_server` in tests/integration/etcd_restore/test_restore_replicas.py.
