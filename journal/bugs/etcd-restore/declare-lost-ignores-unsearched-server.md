# After a restore, declare-lost denied the risk to a volume that etcd lacked

**Found by** an independent model tester of the operator's tools.

**Symptom.** A volume was created after the snapshot, and both of its servers were down during the restore. For each, `server declare-lost` printed "No data is at risk" and needed no `--allow-data-loss`. `server remove` then accepted both,
although the volume's host was running and reported the attachment.

**Cause.** `DeclareServerLost` assesses only etcd's records. `ServerLoss::IsSafe` ignores that the server has not been searched since the restore.

**Fix.** A server that is down and has not been searched since the restore is a risk, so its declaration needs `--allow-data-loss`. Two tests that declared such a server lost in their setup now pass that flag.

**Test.** `test_declared_loss_of_unsearched_servers_needs_confirmation`.
