# After a host restart, a replica that goes silent beside a slow survivor costs 2.8 s (open)

**Found by** a model developer of an earlier round.

**Symptom.** Both disks take 900 ms per operation. The host restarts, and one server stops 1 s later. The first write waits 2.8 s.

**Why safety demands it.** The write must follow the durable fence, or the former process's write could land on it: 0.9 s. The replica is healthy until it has left that write unanswered for 1 s, and may stop at any time before 1.8 s. The ejection's record then needs 0.9 s on the survivor, which ends at up to 2.7 s. Only a record stored in advance could be faster. The host cannot know yet which replica will stop, so each would need a tentative record against the other. If the host and both servers then lost power, the next owner would find two opposite ejections, of which either may have been committed. It would have to guess, or wait for good. This was argued, not built.

**The five ejections of a healthy replica** in [the guarantees](../../../docs/guarantees.md#when-a-healthy-replica-is-resynced-anyway) stay for these reasons:

- In the first three, the new owner cannot exclude that its predecessor committed an ejection and acknowledged writes without that replica. Keeping it could serve stale data.
- In the fourth, the replica has just missed the definition of health.
- In the fifth, two timeouts of 1 s do not fit into 2 s, so one of the two promises must yield. A short resync costs less than a late request.

**Test.** `DelayedAttachTest.DISABLED_ReplicaGoesSilentBesideASlowSurvivor`, which tests/integration/overload/test_open_overload_bugs.py runs.
