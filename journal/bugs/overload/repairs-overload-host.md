# A drain of many detached volumes overloaded their repair host

**Found by** an independent model tester of the operator's tools.

**Symptom.** `server drain` with 600 detached volumes and one host on three cores never ended. A guest that attached meanwhile hung, and so did the running one after a restart of the daemon.

**Cause.** The leader attached every volume that needed a mirror at once, and their handshakes timed out together.

**Fix.** A host gets at most 64 repair attachments. Volumes with fewer copies go first, and those that have failed on a host go last. A repair that waits for a server, has a stuck resync or has not served for 10 s does not count, since it may never end.

**Second attempt.** An independent model tester of the fixes saw a rebuild wait behind 64 slow moves. Only other volumes with one copy now count toward the limit of such a volume, so a host runs at most 128 repairs (`SingleCopiesHaveTheirOwnLimit`).

**Cost.** With few hosts, a mass repair runs in batches, and a rebuild can wait for one of 64 other rebuilds to end.

**Test.** `RepairLimitTest` in tests/unit/policy/repair_planner_test.cc.
