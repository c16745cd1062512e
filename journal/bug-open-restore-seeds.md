# Three simulated restores of etcd end badly (open)

**Found by** a model's sweeps of new seeds. None was reproduced on real processes.

| Seed | Symptom | Cause |
| --- | --- | --- |
| 4009807 | The volume waits even after `declare-lost`, and needs `volume salvage`. | The recovery finds the record of an unfinished ejection, and its survivor is destroyed before an owner reports. The rule that a replica known to be stale never serves then excludes the intact one. That rule fixed a stale read, so it stays. |
| 4017198 | A confirmed volume gets a suffix to its name. | It was created 100 ms after an undeclared restore, before the detection, with the name of a volume that the snapshot lacked. Both creations are confirmed, and the one that is found first keeps the name. |
| 506812, forced | A confirmed resize is lost. | etcd's directories are copied back undeclared while one server is down, and then every node loses power. No node notices the restore, although one replica's record is newer. |

**Fix.** None was attempted.

**Test.** `tests/integration/cases/test_open_seeds.py`, expected to fail.
