# An attach misjudged whether its marks could clear an unreadable journal block

**Found by** a model developer who narrowed an exception of the simulator, after a model review had listed it.

**Symptom.** Both cases need a mount that finds an unreadable block after the last batch of a last copy, on a rebooted server.
After a clean detach the replica was flagged as rolled back, although it had every write. With an old copy of a state file of an earlier release, it was served, and a read returned old data.

**Cause.** Only marks that cover every acknowledged write show that the block held none. The attach took those of any state file for such marks, and those of a clean detach never.

**Fix.** The marks of a clean detach count, unless a replica shows that the grant is outdated. Those of a file without copy detection do not. The simulator now excuses the flag only for an attach without such marks.

**Test.** `OldMarksTest`.
