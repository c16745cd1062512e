# An acknowledged overwrite of a mismatch is unreadable after a restart of the host

**Found by** an independent model tester of the fix in [reported-mismatch-served.md](reported-mismatch-served.md). **Partly open.**

**Symptom.** A guest overwrote a listed range on two in-sync replicas. The host daemon restarted, and one server was killed. The range read as `EIO` in every run. It was readable without the restart, and with release 3.0.0.

**Cause.** `VolumeDivergence` keeps the overwritten ranges only in memory. A scrub would clear the list, but needs two in-sync replicas.

**Fix.** Each mirror compares the listed ranges once, in the background, and remembers those that are equal. A guest's read that both replicas answer alike does the same. That also covers a reboot, a detach and a migration.

**Cost.** One hash of the listed ranges per attach.

**Open.** The overwrite stays unreadable if the peer is down from before the restart, if it has been rebuilt, or if the guest overwrote only other sectors of the damaged block. The state file could keep the ranges across a restart
of the daemon, and the controller could remove them from the list; neither was built.

**Tests.** `test_overwritten_mismatch_stays_readable_after_a_restart_of_the_host` and `test_attach_finds_an_overwritten_mismatch_without_a_read`.
`test_overwritten_mismatch_stays_readable_after_a_restart_without_the_peer` is expected to fail.
