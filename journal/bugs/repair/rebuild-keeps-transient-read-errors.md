# A rebuild kept a transient read error, and ok-to-stop relied on the new replica

**Found by** an independent model tester of the operator's tools. **Open.**

**Symptom.** A range of the only source was unreadable for 1 s during the rebuild of a detached volume. The new replica joined with those sectors marked as unreadable, and nothing repaired them from the intact source. `status` showed
`DATA_UNREADABLE`, but `server ok-to-stop` accepted the source, and reads of 4 of 32 MiB then failed.

**Cause.** `BlockCopier` marks the target's sectors after one failed read. `IsRepairActive` lets the repair detach before the host has retried that read, and the host's damage map is then lost. No scrub is planned for such sectors, and
`DependsOnServers` ignores them.

**Fix.** None was tried.

**Test.** `test_stop_after_a_rebuild_with_transient_read_errors_keeps_the_data`, expected to fail.
