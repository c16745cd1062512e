# A repair attachment made a detached guest's grant valid again

**Found by** an independent model tester of live migration.

**Symptom.** After `volume detach --force`, the cut-off host acknowledged about 7,000 more writes.

**Cause.** A grant counted as superseded only while the latest grant named another host. The repair attachment went to the same host.

**Fix.** A replica keeps `revoked_generation`, which only rises: at a detach, at a change of the owner, and when a repair follows a guest. Two designs were rejected. The first version of the current owner, as the server saw it, can be later than that owner's valid grant. Raising the minimum generation beyond etcd's would change what a recovery after a restore reads.

**Test.** `test_repair_attachment_does_not_revalidate_a_detached_guest` in tests/integration/security/test_former_owners.py, which fails at da9f91e.
