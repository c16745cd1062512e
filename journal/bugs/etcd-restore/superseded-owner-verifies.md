# A superseded owner verified its stale replica

**Found by** an independent model tester of the restore fixes.

**Symptom.** A host and a server that had been cut off returned during a restore, while the current replica's server was down. The volume served old data.

**Cause.** A serving owner counted as proof, because a successor must fence its replicas. That is not so after a repair attachment or a declaration of loss.

**Fix.** A repair attachment proves nothing, and neither does an owner once any host reports a later detach. If that host has restarted too, no node shows the successor. So each declaration that lets an attach skip a replica adds its server and the current generation to a list, which every server keeps in memory. An owner with an unlisted replica is proof only if the lists of over half of the servers omit its own server.

**Cost.** Without that majority, as with one of two servers down, an attached volume stays unverified until the server returns or is declared lost with `--allow-data-loss`. Its guest continues. The nodes that answer hold the same state whether or not the silent server has a successor's writes, so no rule avoids that wait.

**First attempt.** Only a server with a lost position counted, so the volume also waited after a restore of a current snapshot, and after `declare-restore` alone. Now a position from before etcd's restart counts too, and an etcd that was never found restarted or behind a node needs no lists (`test_serving_owner_is_verified_if_no_revision_is_lost`).

The list first lacked the declarations of earlier releases, which the leader now adds from the lost replicas, and the generation, so that one declaration affected its server for good.

**Rejected.** Waiting for every replica in any case would freeze each volume of one dead server in a large fleet. A majority of hosts and servers fails if the successor's host is unknown to the snapshot.

**Test.** `test_superseded_owner_does_not_prove_its_stale_replica` and `test_servers_remember_a_declaration_of_loss_that_the_snapshot_lacks` in tests/integration/etcd_restore/test_restore_replicas.py.
