# The host crashed when it cancelled a deferred read

**Found by** the simulator, in seed 1710003648 with media faults forced.

**Symptom.** A segmentation fault in a detach, while the only in-sync replica was read-only.

**Cause.** Such an attach commits but holds its guest. The cancellation of an early read then took the path that repeats the read, which used
the validator that the commit had released.

**Fix.** A read is repeated only once the mirror serves guests. The scripted test also showed an attach that never ended, because a replica that it
had kept returned rolled back beside a read-only peer. The attach now drops that replica.

**Test.** `ReadOnlyAttachTest.CancelsAnEarlyReadThatWouldBeRepeated`.
