# Auditing the contents of snapshots

**Problem.** The authors' tests checked snapshots in the simulator, and on real processes only between writes. Nobody had compared a snapshot with what concurrent
clients had written while real nodes failed. An independent model tester did that before the commands were exposed.

## Method

`--snapshots` adds one operator per volume to the [audit](../tests/audit/README.md), so that each existing scenario also tests snapshots.

| Option for the check | Verdict |
| --- | --- |
| Stop the clients, and compare with a copy | It tests no cut. |
| Treat a snapshot as a read of each sector, during its command | It accepts a later write without an earlier one. |
| **The same, but that read starts no earlier than the last write that the snapshot contains** | Chosen. The existing check of linearizability then requires a prefix. |

Only the operator writes its clones, one request at a time. So each further snapshot, clone or revert is one cut plus known writes, and all images of a cut must agree.

| Run | Size | Result |
| --- | --- | --- |
| 40 scenarios, with two and three replicas | 850 snapshots, clones and reverts; 860 images; 300,000 writes | Nothing wrong or lost |
| Snapshots that fill disks of 128 MiB, with crashes | 2,400 refused writes and discards; 57 reverts, and 15 attempts that stopped | Nothing wrong, and all space returned |
| Disks of 8 TiB and volumes of 100 GiB, with moves, crashes and checks of holes | 147 images | Nothing wrong |
| ext4 in QEMU guests on NBD and vhost-user, with crashes | 10 snapshots | `e2fsck` found nothing. Guests on four clones read every synced file. |
| The simulator with forced full disks and power losses | 2,500 seeds, 63,000 passes of merges | No failure |

The merge's three checkpoints and its check for writes in flight are now in `planted_bugs.py`, and the store's crash test catches each omission.

## Findings

| Finding | Fix |
| --- | --- |
| A replica that was stale at the end of a revert could rejoin while its label still ordered it. A restore of etcd from that replica would have repeated the revert. | The controller refuses that rejoin until the label is replaced. |
| A host could seal and overwrite until the disk was full, without a controller's order. | Servers refuse every seal above 85% usage. |
| A scrub through 64 layers exceeded the 20%, since an operation reserved budget for three. | It reserves for the disk's deepest layer, up to half of a second's budget. |
| That fix slowed a resync of 50 volumes with 10 snapshots from 4.9 to 17.5 s. The retry timer waited for the whole reservation, although most of it returned within milliseconds. | A release cancels the timer: 4.1 and 4.3 s, against 5.1 s before both changes. |
| **A write waited 1.9 s in the mass freeze.** The frozen server answered a list of snapshots from memory, with a mark that other replicas had raised before the freeze. The host took that for progress. | Replies to snapshot queries are no progress: 900 ms fell to under 700 ms in the scenario. |

Signed orders would stop a host's own snapshots altogether. But a backfill creates complete copies too, so the owner would need an order for each snapshot, also after a restore of etcd.
Deleting unknown snapshots would lose data after an undetected restore. So such a snapshot is listed and deletable, and only its space is bounded.

## Figures

`bench/mass_freeze.py` ran 400 volumes on 8 hosts at 3,000 IOPS, with 8 disks per server and a freeze of 30 s, on four shared cores. With snapshots, about ten were replaced
per second, which saturated those cores. Each column is one run. None had a false ejection or a wrong read. The full 400 hosts and 13,000 IOPS were not run.

| | No snapshots | 10 each, by depth | And the timer | And the progress rule |
| --- | --- | --- | --- | --- |
| Longest wait | 659 ms | 1,077 ms | 1,927 ms | 935 ms |
| From the thaw until all are healthy | 2.6 s | 65 s | 28 s | 35 s |
| Background share of the busiest second, at most | Not sampled | 5.5% | 11% | 9.5% |

The resync is still much slower, because it shares the budget and the cores with merges. Fifty volumes with snapshots but without replacements healed in about 1.2 s, against 0.5 s without snapshots.
Giving resyncs priority over merges is the next thing to try.

One client wrote 4 KiB at a time while a command ran. This is the longest write per command, as the median of 12 commands, in three alternating rounds on a loaded machine:

| Disk | `snapshot list` | `snapshot create` | Worst of 36, for each |
| --- | --- | --- | --- |
| Memory | 5.7, 5.2, 4.3 ms | 5.0, 4.4, 3.6 ms | 11.5 and 11.4 ms |
| A real disk | 5.0, 2.3, 2.6 ms | 6.2, 4.2, 2.5 ms | 16.3 and 10.3 ms |

## Wrong guesses

- I expected the audit's `full_disk` to reach the snapshots. It filled other disks, and refused no write. `all_disks_full` fills each one.
- Layers that remained after the last deletion looked like a leak. They were on replicas that had been declared lost, which are kept for a salvage.
