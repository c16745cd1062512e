# An undeclared copy of etcd undid a resize

**Found by** a model's sweep of simulator seeds (506812, forced), and then repeated on real processes.

**Symptom.** etcd's directories were copied back, and every node rebooted. The volume had its old size and its old limits, and nothing noticed the restore.

**Cause.** The audit compared only an orphan's label with etcd's history. A resize also wrote its labels only before its commit, where they look like those of an unfinished one.

**Fix.** The audit checks the position of every label. A resize writes the labels again after its commit, and is confirmed only once a server has stored one.
A size that an owner has stored, and that a label or a grant proves, also counts as later history, since a guest can use the space before that confirmation.

**Rejected.** Adopting any larger size of a label would apply failed resizes. A label's layout revision is no proof, since release 4ed11a3 wrote it before the commit.

**Cost.** A resize takes one more call to each server. A resize to the current size fails while no replica is available.

**Test.** `UndeclaredRestoreTest` in tests/unit/policy/restore_scenario_test.cc, and `test_resize_that_an_undeclared_copy_of_etcd_lacks_is_recovered` in tests/integration/etcd_restore/test_restore_replicas.py.

**Second attempt.** An independent model tester hid the lost resize with a `volume limit` on the old copy. The audit ignored a label below the record's revision, and the command could also overwrite the label first.
The audit now checks every label, and no label is written to a server that awaits its audit after an unconfirmed restart. A resize, a move or a change of limits waits up to 3 s for that audit
(`NewLimitsDoNotHideALostResize`).

**Third attempt.** A rebooted host got its assignment from the old copy, and exported the old size until a server of the volume was audited. An NBD client kept that size until it reconnected.
Delaying the servers' confirmation would not help, since the host already has the old layout. During an unconfirmed restart, a host that lacks the attachment now gets it only once each in-sync replica is audited or declared lost
(`test_undeclared_copy_of_etcd_does_not_export_the_old_size`). Its I/O would wait for the same replicas (`RebootedHostNeedsAHungMountEvenIfEtcdIsConfirmed`). The cost is that the sockets appear later, and that an attach
returns `UNAVAILABLE` instead of a stalled volume until then.
