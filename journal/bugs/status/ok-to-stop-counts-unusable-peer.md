# `ok-to-stop` counted a peer with a full disk or an expired certificate

**Found by** two independent model testers, of the operator's tools and of restores, as leads.

**Symptom.** `server ok-to-stop` succeeded although the remaining replica would fail the guest's next write to a new extent, or would refuse its host's next connection.

**Cause.** Both replicas were in sync and answered. Open connections outlive a certificate, and no rule looked at free space.

**Fix.** A server's live report says whether its certificate has expired, and its replicas are then not reliable, for deletions and `declare-lost` too.
For `ok-to-stop`, a replica on a disk over 95% full counts only if the rest of the volume fits, or if the stopped replica has no more room. So one of two full servers can still be stopped to add a disk.

**Cost.** `ServerReport` has a new field, which a server of an earlier release does not set.

**Test.** tests/integration/repairs/test_ok_to_stop.py.
