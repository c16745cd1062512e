# A late label repeated a finished revert, or dropped a running one

**Found by** an independent model tester.

**Symptom.** A paused controller, or a move that met a freeze, wrote a label late. After a restore of etcd, the leader reverted the volume again over the guest's later writes. In the other direction, a half-reverted volume was shown as healthy.

**Cause.** `MergeReplicaLabels` took an older label whole if it named more replicas, and gave it the stored label's revision. It also dropped a label with fewer replicas than an announcement of the same revision, and answered with success.

**Fix.**
- A label of an earlier layout is refused with `ABORTED`. Of two labels of one layout the later one wins, and only the announced replica is carried over.
- The audit raises a layout's revision above that of a label from a lost history of etcd, which would otherwise refuse every update.
- A restore no longer trusts the label alone. A revert stores the assignment sequence at which it began, and it is dropped if a server's grant shows a later attach for a guest. For a label of 3.0.0, the revision stands in for that sequence, since both follow the clock. Plaintext has no grants, and relies on the labels.

**Rejected.** Comparing generations instead of grants works in plaintext too, but a repair host takes a new generation after each crash, so a running revert could not be told from a finished one.

**Tests.** `ReplicaLabelTest`, and `RevertScenario.LateAnnouncementDoesNotBringBackAFinishedRevert`, `LatestLabelDoesNotRepeatARevertAfterAGuestsAttach` and `AuditSkipsTheLostRevisionOfALabel`.

**Cost.** A label grows by up to 9 bytes during a revert. A resize that meets a concurrent change of the layout is retried.
