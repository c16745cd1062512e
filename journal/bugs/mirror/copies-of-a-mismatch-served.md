# Copies of one version of a reported mismatch are served (partly open)

**Found by** an independent model tester of the fix in [reported-mismatch-served.md](reported-mismatch-served.md). Release 3.0.0 fails the same tests.

In each case a scrub has listed a range of format 1 data, the server with the intact version is declared lost, and a read returns the flipped bit of the other version.

| Case | Cause | Test |
| --- | --- | --- |
| The volume has two rebuilt replicas, as with three replicas or in a move, and the original one is paused or down. If it was ejected, the reads stay wrong after its rejoin. | `MayHoldOneVersion` is false if no compared replica lacks checksums. The equal replies are also recorded as an overwrite. | `test_two_rebuilt_replicas_do_not_resolve_a_reported_mismatch` |
| The replica is rebuilt on a disk without the reserved area, and the host daemon restarts. | The rebuilt replica lacks checksums too, so `MayHoldOneVersion` counts it as an original. | `test_rebuild_on_a_disk_without_checksums_does_not_resolve_a_reported_mismatch` |
| The damaged replica is stale and is salvaged. The new volume reports no mismatch. | The new layout does not inherit the list. | `test_salvaged_volume_does_not_serve_a_reported_mismatch` |

**Fix of the first case.** While any replica of the layout may lack checksums, only two compared replicas without them resolve a mismatch. A replica that the mirror has never opened counts as such, so an earlier mirror's
overwrite can read as `EIO` until that replica returns or leaves.

**Open.** The tests of the other cases are expected to fail, and no fix was tried. For the second, the layout could name the replicas that the scrub compared, which would also cover a second rebuild.
A salvage could copy the list.
