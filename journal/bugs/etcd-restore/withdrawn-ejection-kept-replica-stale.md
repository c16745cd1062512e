# A withdrawn ejection kept the last replica stale after a restore

**Found by** the simulator, in seed 12082757.

**Symptom.** A restore of etcd found an unfinished ejection. The host withdrew it and lost power, and the survivor's disk was destroyed. The volume then waited even after `declare-lost`.

**Cause.** The controller kept the highest record that the verification had found, and never read the remaining replica's later one.

**Fix.** An audit adopts a higher record that lists the replica. Audits follow each mount, and run every 30 minutes. If no replica holds a withdrawal, the volume still waits (`FoundEjectionTest`).

**Test.** `AuditFindsTheWithdrawalOfAFoundEjection`.
