# A standby's final request erases later writes of the owner

**Found by** an independent model tester, on real processes of release 3.0.0.

**Symptom.** While the controller was paused, a tool on the standby sent a discard of 1 GiB and `NBD_CMD_DISC`. A later connection on the owner wrote 17,000
separate blocks. After the handover, 616 of these acknowledged writes read as zeroes. With 16,000 blocks, none was lost.

**Cause.** `AppendPeerRange` drops the entries beyond `kMaxPeerRangeCount`, so the standby learns only of the first 16,384 overwritten ranges. By the code,
`BuildPeerState` truncates the held writes in the same way.

**Fix.** A full list of overwritten ranges fails each held write whose ranges it may lack, which also works beside a 3.0.0 owner. A standby stops reading near 16,384 held writes, and fails those of a closed connection beyond that. Such a write is counted if no client waits for it.

**Test.** `test_final_discard_of_a_standby_spares_many_later_writes`. `StandbyHoldsOnlyTheWritesThatItCanAnnounce` covers the second bound.
