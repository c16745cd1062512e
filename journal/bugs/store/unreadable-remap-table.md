# A read error of the remap table lost a write twice

**Found by** an independent model tester of leads. `MetadataFaultTest` found the variant with two corrupt slots.

**Symptom.** A block moved to a spare block, and the table was unreadable in a mount before the next checkpoint. The block read as `EIO`. The next mount loaded the table again, which lost a later write too.

**Cause.** The mount waited only if the checkpoint had counted a moved block, and it left the hidden slots in place.

**Fix.** An unreadable slot makes the mount wait. After the 30 s it rewrites both slots. The stored mark has the table's size too, so the loss of both slots flags the replicas from 50 to 500 ms after a guest's write.
Until then, the moved block fails its checksum when it is read.

**Cost.** A permanently unreadable slot delays a mount by 30 s. If both slots are also unwritable, no writable mount succeeds, since the hidden table could return. One optional field in the stored mark.

**Test.** `MountEvidenceTest.RemapTableThatAMountCouldNotReadDoesNotReturn`, `MountEvidenceTest.OneBadSlotOfTheRemapTableDoesNotPreventAMount` and `MetadataFaultTest`.
