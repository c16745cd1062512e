# Loosened checks of the simulator could hide bugs

**Found by** a model review of the history of the tests.

**Symptom.** None. Each exception had been added after a failing seed, and was wider than that seed needed.

| Exception | Now |
| --- | --- |
| A read of a lost sector could wait for any time | Removed. It may fail, within 2 s. |
| The 20% check subtracted retried bytes | Removed. |
| A flag from an old mark excused a last copy | Removed. |
| Any packet loss excused every wait | Only a path on which a segment takes over 350 ms is unhealthy, for three times that delay. |
| Ejections before the first acknowledged write were not checked | Checked, except for two documented reasons of an attach. Those occurred in 51 of 4,000 seeds with forced host crashes. |
| State files were only lost | Old copies return too, as files without copy detection. The detection itself uses a real file system, and ends in a deletion, which the loss of a file models. `OldMarksTest` has the scripted case that was removed with them. |
| The operator overwrote lost sectors if any resync of the run had kept one | Only while a resync keeps meeting such a sector. Without any overwrite, 6 of 2,000 seeds do not heal: the target may hold the only intact copy, so the product must neither overwrite nor trust it. |
| A run ends at a silent loss that no mark and no intact peer can expose | Stays, in 2 of 3,000 seeds. The disks are then identical to those after a torn write. Without it, 1 of 1,500 seeds with forced power losses reads old data. |
| A volume whose last in-sync copy is destroyed need not heal | Stays, in 4% of the seeds. No replica has the data, and every answer is still checked. |

**Failures of new seeds** had these causes:

- An [old state file](../host/old-state-file-copy.md) kept a stale replica in sync.
- The simulated operator would not give up a missing replica on the server of the only intact one. It now does.
- After a restore of etcd, a volume that still waited was deleted if its only disk was unmounted during one search. That was a bug of the controller.
- A misdirected write replaced the superblock. The mount refuses, since another format may own the disk, and now names the intact copy. The simulated operator restores it from there, and the disk must then have all its data.
- A last copy had an unreadable journal block, and its host's marks were lost. Flagging it is right, so this counts as a destroyed copy, but only if a host [without the latest marks](../mirror/unreadable-block-and-old-marks.md) flags it.
- The final scrub started between a replica's flag and its ejection, and so saw the in-sync set change. Such a volume no longer counts as settled.

**Test.** The seeds of `sidewinder-simulate`.

## Checks that changed in 2.0.1

A model reviewer who wrote none of these changes read each one against dc277d3, and ran none.

| Check | Verdict |
| --- | --- |
| `SourceTailTest`, both cases | **Weaker.** The warm-up now lasts until the source's first slow reply, which exempts a wait of 2.12 s that the old check caught. Later waits keep their limit, seed and duration. That source is not healthy, but the resync's hold adds 900 ms, so the wait is a known issue. |
| `test_paused_destination_gets_its_disk_only_if_the_log_was_sent`, reset | **Weaker** than its first version, which no release had. The destination may now run with a stale page if its host then logs the refusal. The strict check is now the expected failure `test_paused_destination_without_a_page_does_not_run_after_a_reset`. |
| `ExpectNoEjectionWhileReadsFail` | **Slightly weaker.** It reads 256 KiB instead of 4 KiB, so it shows that some block waits, not the first. The checks of ejections and data are unchanged. |
| `test_deleted_volume_stays_deleted_after_its_disk_is_replaced` | As strict. A power loss replaces the stop, which would now keep the list of deletions. The new wait for durable deletions replaces what the clean stop did. |
| Two other deleted-volume cases, which remove `run/deletions` | As strict: the servers forget as much as before. |
| `DeclaredRestoreWaitsForADiskThatFailedToMount` | As strict. The fault has no gap now, and the assertion and duration are the same. |
| `FullCheckpointMergeTest` | Stricter: the hung write cannot survive by chance. |
| `LargeRangeTakesUnitsOfABlock` | As strict for the bitmap, which a long range now reaches only once their list is full. |
| `RequestMeterTest` | As strict: still exact sums, with the new charge per connection. |
| The model's read-only disk | The same steps for one disk. The new case of two is disabled for its run time. |
| `test_destination_runs_after_it_is_attached_again_during_a_migration`, `test_write_that_waits_at_the_stop_completes_with_an_older_destination` | Stricter: both also read the disk. |
| The cases of two superblocks, of a terminated destination and of a client that awaits the close | The old case is unchanged, beside a new one. |
| `HungWriteWaitsOnlyForTheSurvivor`, `AttachWaitsForTheEndOfAReadError`, `LostMountTest`, the restart with 300 volumes, the libvirt fixture | Only shared setup moved. |
| Removed `known_bug` marks and wrappers | Stricter: each case now has to pass. The rest of the coarse intent's bug has a new expected failure. |

`HoldsDoNotGrowAfterLateWrites`, `LaggingServerWithHalfTheCpuStays` and `AttachWaitsIfTheListIsTruncated` are known to fail with some other random streams, so they show their property only for the committed seed.

Each exception that the docs gained in 2.0.1 has a row in the README's known issues.
