# A damaged sector stayed unreadable although a restarted peer had it (open)

**Found by** an independent model tester of the core.

**Symptom.** A bit of an old sector flipped on one server. The guest wrote another block of the same 64 KiB, and the host and the other server lost power a second later. Reads of the sector got EIO, and the resync never ended.
The intact sector stays on the stale replica, for a salvage.

**Cause.** The attach ejects the restarted replica, which may be an old copy. After a mount, its intent has units of 64 KiB, so the resync cannot prove that it holds no unacknowledged write of that sector.

**No fix was built.** The small ones turn the error into wrong data:

| Option | Verdict |
| --- | --- |
| Keep the restarted replica if its sequence is as high as its peer's | An old copy can lack a write that a later one overtook. A reconciliation could then choose the old data. |
| Use only the source's exact intent and the target's replayed writes | That list omits checkpointed writes. An earlier owner's unacknowledged write could reappear after reads had returned the source's version. |
| Compare the target's sector with the checksum that the source has stored | The next fix to try. It needs a new request, a new operation of the store, and a proof that the checksum is not the outdated part. |

**Test.** `test_damaged_sector_near_a_write_is_repaired_from_a_restarted_peer` in `tests/integration/cases/test_attach_after_power_loss.py`, expected to fail. `DamageBesideRestartedPeerTest.SectorFarFromAWriteIsRepaired` is its control.
