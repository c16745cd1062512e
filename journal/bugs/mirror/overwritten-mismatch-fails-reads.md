# An acknowledged overwrite of a mismatch is unreadable after a restart of the host

**Found by** an independent model tester of the fix in [reported-mismatch-served.md](reported-mismatch-served.md). **Open.**

**Symptom.** A guest overwrote a listed range on two in-sync replicas. The host daemon restarted, and one server was killed. The range read as `EIO` in every run. It was readable without the restart, and with release 3.0.0.

**Cause.** `VolumeDivergence` keeps the overwritten ranges only in memory. A scrub would clear the list, but needs two in-sync replicas.

**Fix.** None was tried. The overwrite must be known wherever the list is, for example by storing the mismatch as unreadable sectors on the disks.

**Test.** `test_overwritten_mismatch_stays_readable_after_a_restart_of_the_host`, expected to fail.
