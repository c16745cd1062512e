# An attach ejected a healthy replica whose open took several steps (partly open)

**Found by** the simulator, in three seeds. None was tried on real processes.

An attach gives a replica 1 s to open, and 1 s to store its record.

| Seed | Cause | Fix | Test in `AttachTimeoutTest` |
| --- | --- | --- | --- |
| 7129246 at 5cf6801 | An open waited until the replica had no disk operation, and the label updates of two resizes kept overlapping on a 300 ms disk. | An open does not wait for label updates. | `OpenDoesNotWaitForLabelUpdates` |
| 9107174 at b4fdcdb, forced | On a congested network the host replaced a silent connection, which used up the record's time. No guest was waiting. | An attach that no request waits for gives a reconnected replica 3 s. | `IdleAttachWaitsForAReconnection` |
| 7435814 at 4cbd02b | After a host restart on a congested network, the replica had not opened after 1 s, while a guest waited. | Open | `DISABLED_OpenTakesSeveralSlowRoundTrips` |

**Open.** The simulator counts a path as healthy if it delays no segment by over 350 ms. The handshake, the open and the record take seven such delays, which is 2.45 s. A waiting guest has 2 s, and its healthy survivor could serve it,
so no timeout keeps both promises. A longer one would only change the odds, and would lengthen the wait beside every silent server.
