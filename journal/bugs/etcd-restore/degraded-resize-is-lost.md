# A restore loses the resize of a degraded volume whose last server is lost (a limit)

**Found by** an independent model tester.

**Symptom.** server1 is ejected and down. The volume is resized, server0 is destroyed, and etcd is restored from an earlier backup. After `declare-lost --allow-data-loss`, the volume has its old size.

**Why no node can tell.** In history A the resize happens, and in history B it does not. It changes only etcd and server0's label, since the volume is detached and server1 is down. Both are then destroyed, so the backup, server1 and every host are equal in A and B.

**Rejected.** Refusing to resize a degraded volume breaks what 3.0.0 documents, and fails a tenant's request during any outage. A label on a third server that has no replica would be a new kind of record, and two-server clusters have none. The resize is as durable as a write to the degraded volume, and the operator has accepted the loss. docs/guarantees.md lists the case.

**Open for an attached volume.** An independent model tester showed that the two histories differ there, because the host knows the size. `test_restore_keeps_a_resize_of_which_only_the_host_knows` is a race: it lost the size
in 15 of 40 runs, and a further 12 s did not bring it back. A restore accepts only a size that a controller has signed. By reading, the host gets that grant with its next heartbeat, and the resize does not wait for it. No fix was tried.
