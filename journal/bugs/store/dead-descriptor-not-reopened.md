# A disk whose descriptor failed for good was not reopened

**Found by** an independent model tester, on a FUSE file.

**Symptom.** The disk stayed failed after its device had returned under the same inode.

**Cause.** Only ENODEV, ENXIO or a changed inode counted as a removal.

**Fix.** A disk is also reopened once a read has failed and no operation has succeeded for 5 s. It was not rerun on FUSE.

**Test.** `FileDiskErrorTest.IsRemovedOnceNoOperationHasSucceededForSeconds`.
