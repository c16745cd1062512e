# Many simultaneous handovers slowed each other to 3 to 6 s

**Found by** CI, in which `test_handovers_in_both_directions_do_not_deadlock` failed. It had been put down to a lack of CPU time.

**Symptom.** 160 handovers between two hosts took 3.2 to 6.4 s on four cores, and over 20 s on one. e414c31 took 2.4 to 3.8 s on four.

**Cause.** Two costs grew with the number of waiting volumes, so that a slow round produced more work.

1. A call for one volume asked each data thread in turn whether it had the volume, and waited for each answer. Assignments did so under
   one mutex of the host.
2. A standby with a held write repeated its state to the owner every 100 ms, although nothing had changed. Those calls competed with
   the handover for which the write waited.

**Fix.** A lookup reads each thread's set of volume ids, and only the creation of an attachment takes the mutex. That gave 1.0 to 1.2 s on
four cores. A standby polls at the idle rate once the owner has acknowledged its held writes, unless a connection has closed or a read waits.
That gave 0.7 to 0.8 s on four cores, 1.4 to 2.1 s on two, and 3.8 to 6.0 s on one. The remaining CPU time, about 15 ms per handover
in all processes, has no dominant part.

**Wrong guess.** That the earlier deadlock had returned, since its waits were of the same length.

**Tests.** That test, unchanged; `HostServiceTest.LookupDoesNotWaitForTheThreadOfAnotherVolume`;
`MigrationRouterTest.AnnouncesEachHeldWritePromptlyAndThenPollsAtTheIdleRate`.
