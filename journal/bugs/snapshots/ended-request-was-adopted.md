# Deleted snapshots and members of failed groups were listed again

**Found by** two independent model testers.

**Symptom.** A replica that returned after 32 further deletions brought its old copies back, without a restore of etcd.

**Cause.** The record kept 32 ended requests, and adopted every other unknown copy.

**Fix.** The record keeps the time of its last ended request, and earlier unknown copies are deleted.

**Test.** `CutOfAFailedRequestStaysDeletedAfterManyOthers`.
