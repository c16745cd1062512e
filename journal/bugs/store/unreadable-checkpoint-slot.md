# A read error of one checkpoint slot poisoned intact sectors

**Found by** an independent model tester of the store.

**Symptom.** A checkpoint was interrupted after it had written split blocks, and its newer slot was briefly unreadable. The mount poisoned the old sectors of those blocks.

**Cause.** Only the newer slot listed the blocks, and the mount took the other one without waiting.

**Fix.** Both slots have the list before a block is written. An unreadable slot also makes the mount wait, since an earlier release may have written the disk. So does an
unreadable stored mark. See [the design](../../mount-evidence.md).

**Cost.** A permanently unreadable slot or stored mark delays a mount by 30 s. Later writes repair or move the block.

**Test.** `MetadataFaultTest`.
