# A declaration of loss applied to volumes that it never listed

**Found by** an independent model tester of restores.

**Symptom.** `declare-lost` said that no data was at risk. A volume that was found later then served its stale replica.

**Cause.** Any lost server excused any missing replica of any volume.

**Fix.** The command stores the server in each unverified volume that it lists, and only that lets a verification give up a replica. The replica is kept for a salvage if it returns. One declaration now suffices, where the command used to ask for a second.

**Wrong guesses.** Flagging every replica on that server as lost blocked for ever the detach of a host that had meanwhile completed its rejoin (`LostRejoinTest`). Only members are flagged.

**Test.** `test_declaration_of_loss_covers_only_the_volumes_that_it_listed` in tests/integration/etcd_restore/test_restore_replicas.py.
