# A salvage made a transient read error permanent

**Found by** an independent model tester of the operator's tools.

**Symptom.** A range of the source's disk was unreadable for 0.5 s during `volume salvage`. The command succeeded and named no sector. The runbook's next step deleted the source, and 3 of the new volume's 32 MiB stayed unreadable.

**Cause.** `ReplicaCopier::SplitAtDamage` marks a range as unreadable in the target after one failed read, even if the error may be temporary. `CopyReplica` reports no such range, so the controller can neither warn nor store it.

**Fix.** The copy reads such ranges again after the rest, each second for 10 s. If sectors remain unreadable, the command's warning says so, and advises to keep the source.

**Cost.** A salvage of a replica with a bad sector takes 10 s longer.

**Test.** `test_salvage_outlasts_a_transient_read_error`.
