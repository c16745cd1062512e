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

- An [old state file](bug-old-state-file-copy.md) kept a stale replica in sync.
- The simulated operator would not give up a missing replica on the server of the only intact one. It now does.
- After a restore of etcd, a volume that still waited was deleted if its only disk was unmounted during one search. That was a bug of the controller.
- A misdirected write replaced the superblock. The mount refuses, since another format may own the disk, and now names the intact copy. The simulated operator restores it from there, and the disk must then have all its data.
- A last copy had an unreadable journal block, and its host's marks were lost. Flagging it is right, so this counts as a destroyed copy, but only if a host [without the latest marks](bug-unreadable-block-and-old-marks.md) flags it.
- The final scrub started between a replica's flag and its ejection, and so saw the in-sync set change. Such a volume no longer counts as settled.

**Test.** The seeds of `sidewinder-simulate`.
