# A resync put the source's damage over the only intact copy of a sector

**Found by** an independent model tester of media faults.

**Symptom.** One bit flipped on one replica, and the other froze for a second while the guest wrote the next sector. After the resync no replica could
read the sector. After a host restart, a write anywhere in the same 64 KiB sufficed.

**Cause.** `BlockCopier` wrote poison for every damaged sector of a dirty block, whatever the target held there.

**Fix.** The host tracks missed writes by sector. A sector that the target provably has stays, and repairs the source after the rejoin. One that it
provably lacks, or where it has no data, becomes unreadable. Any other stays untouched and keeps the target stale, so the controller replaces that
replica and keeps it for a salvage. To keep the proof across a host restart, servers also hold the write intent in memory in 4 KiB units.

Comparing the target's sector with the source's stored checksum was rejected: a lost checksum write would make outdated data look current. Page versions [made it safe later](damage-beside-restarted-peer.md).

**Cost.** Without a proof and without a third server, the volume stays degraded until the guest overwrites the sector. Each write updates one more
map on the server.

**Test.** `DamageTest.ResyncKeepsASectorBesideAMissedWrite` and the three tests after it, the simulator's `last copy destroyed` check, and
`tests/integration/disks/test_resync_damage.py`.

**After a host restart,** a write to the same 4 KiB block still left the sector unproved, so it read as EIO and the peer stayed stale. Servers now keep the intent of unaligned writes by sector, in a second
map that aligned guests never fill. The resync makes just those sectors dirty. The last case of `test_resync_keeps_the_only_intact_copy_of_a_sector` shows it. A restart of the source's server too still loses the proof.
