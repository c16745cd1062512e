# An old state file hides an old disk beside a healthy peer (open)

**Found by** the developers, who had listed it as undetectable.

**Symptom.** A disk and the host's state file are both put back to before a write, the file without truncation, and the server reboots. A read returns the old data, although the peer has the write.

**Cause.** A restart trusts the file's marks. The peer's higher sequence looks like a write that was in flight at the host's crash.

**Tried.** A restart excluded each replica without a mark of its server whose sequence was below that of an open peer. That fixed the scenario, and passed 1,500 seeds. But it ejects a healthy replica whenever
a host daemon crashes and a server loses power with a write in flight. Both cases of `CheckedRollbackTest` failed on that ejection, and one then kept a request waiting. It was undone, since those faults are far likelier than this one.

**Not built.** The reconciliation could prefer the peer, which is right in both histories and ejects nothing. But a read must be hedged within about 400 ms to keep the 2 s, and the peer may have cleared the write's intent, so the bug would only narrow.

**Test.** `test_peer_exposes_a_disk_copy_that_matches_an_old_state_file` is expected to fail.
