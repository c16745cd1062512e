# A damaged sector stayed unreadable although a restarted peer had it

**Found by** an independent model tester of the core.

**Symptom.** A bit of an old sector flipped on one server. The guest wrote another block of the same 64 KiB, and the host and the other server lost power a second later. Reads of the sector got EIO, and the resync never ended.
The intact sector stays on the stale replica, for a salvage.

**Cause.** The attach ejects the restarted replica, which may be an old copy. After a mount, its intent has units of 64 KiB, so the resync cannot prove that it holds no unacknowledged write of that sector.

The same happened beside a write to a degraded volume if the source's intent was coarse: after its own restart, or with over 4 million ranges to list.

**Options.** The first two turn the error into wrong data.

| Option | Verdict |
| --- | --- |
| Keep the restarted replica if its sequence is as high as its peer's | An old copy can lack a write that a later one overtook. A reconciliation could then choose the old data. |
| Use only the source's exact intent and the target's replayed writes | That list omits checkpointed writes. An earlier owner's unacknowledged write could reappear after reads had returned the source's version. |
| Compare the target's sector with the source's stored checksum, and require that the source's exact intent shows no write | Fixes the first case only, since the second has no exact intent. |
| **Compare with the stored checksum alone** | Chosen. It needs no intent, so it covers every way in which one becomes coarse. |

**Why the checksum is enough.** It was [rejected once](resync-overwrites-intact-sector.md), because a lost write of a checksum page would make outdated data look current. Since then, pages are read back and
[have versions](../store/reverted-checksum-page.md), so the checksums of an outdated page are unknown, and prove nothing. A known checksum is what every ordinary read trusts: had the source's own sector matched it, the guest would have got that data.
An outdated sector matches by chance once in 2^31. A sector that the running host knows to be superseded is not compared at all.

**That was wrong for older disks,** as an independent model tester showed. A page that format 2 or 3 wrote has no version. With that page reverted, the source's intact sector read as damaged, the stale peer
matched the outdated checksum, and its old data replaced an acknowledged write. Trusting only pages with a version does not help, since the next pass stamps the outdated checksums too. The fault needs a missed write of the older format, though.
So a server now lists checksums only once it has seen the replica's intent empty, or has cleared it (`has_versioned_intent`), and the zeroes of a new replica prove nothing. Still unprotected are a disk without room for the version table, and a target
that was already stale at that clear, as a third replica. Both need a reverted page without a version, and such a page also hides the reversion of its data.

**Mechanism.** The estimate was a new request and a new operation of the store. Neither was needed: the reader puts the checksum into the poison that replaces the sector, and the `Damaged` reply lists it.

**Test.** `DamageBesideRestartedPeerTest.SectorNearAWriteIsRepaired`, `DamageTest.SectorInACoarseIntentIsKeptIfItHasTheSourcesChecksum`, `test_outdated_checksum_does_not_prove_a_stale_sector`, and `test_damaged_sector_near_a_write_is_repaired_after_a_power_loss`.
No test lists 4 million ranges; the source's restart stands in for that. `DamageTest.SectorThatMayBeCurrentIsNeitherServedNorOverwritten` used a current sector, which is now repaired, so its target now misses a write to the sector.
