# A new attachment could overlap the destruction of the previous one

**Found by** a review of the host daemon, from the code. It was not seen on real processes.

**Symptom.** A lookup reported a volume as absent while its old attachment was being destroyed. A new attachment could then start on another data thread, and the old
destructor would delete its sockets and its record of clients.

**Cause.** The data thread erased the volume's id before it destroyed the `ExportedVolume`.

**Fix.** It erases the id afterwards, so a lookup waits for that thread.

**Test.** `HostServiceTest.LookupWaitsUntilARemovedVolumeIsDestroyed`.
