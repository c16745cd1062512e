# A disk file that waited for its busy file system was ejected

**Found by** the 400-volume freeze with 216 disk files on one ext4 device.

**Symptom.** Two of three runs ejected good replicas for "no disk progress for 500 ms". One volume then waited 15 s, because its other server froze next.

**Trace.** 24 disk files shared one ext4 loop device that paused for at most 240 ms at a time. Durable writes took up to 2.8 s. Kernel stacks showed single waits of up to 1.3 s for a request tag of the device, 470 ms for the journal's copy of an inode whose
modification time changed, and 370 ms for a commit. Files compete for these without fairness, so one can complete nothing while others go on. That run ejected nothing, since all replicas were delayed. Holding one file's inode lock for 800 ms gave the original message every time. The original run's own waits were not traced.

**Cause.** The stall timeout assumes that a disk has a device to itself.

**Fix.** A server reports when the file system in which a write waits last completed a write to any of its disks. While that continues, the stall takes 1.5 s. A frozen file system or device completes no write, and still takes 500 ms.

**Cost.** A file that is really stuck, beside others that work, costs guests 1.5 s instead of 0.5 s.

**Limit.** A server with one disk file on the file system, or only idle others, has no such evidence.

**Test.** tests/integration/overload/test_busy_file_system.py.

**The 400-volume freeze on ext4,** five alternating runs with `--peer-servers 8`: 3f21d42 ejected 0, 3, 0, 0 and 16 good replicas, and the last run waited 18.4 s.
1f74dd6, with this fix and the other changes of the detection, ejected none, and waited at most 1.47 s. Earlier, 1e0c99a had ejected 3, 0 and 2, and da9f91e 0, 1 and 0.

**Still open: a collapse in the resync.** On a machine whose disk was nearly saturated before the freeze (p99 of 300–570 ms), c40f1c0 failed three of three runs, and da9f91e one of three, with one extra ejection. Two runs were stopped after 330 s. The third ejected 11 good replicas, waited 25 s and took 178 s to heal. On a machine busy with other work, c40f1c0 and 1f74dd6 both kept ejecting the thawed server's rejoined replicas, for "a write waited outside any queue".

The guesses were too many kernel workers, the growth of the device window, its test by the rate, the concurrency of write-back, and the configured bandwidth. One run of f1302b4 with each of them limited, and one unchanged, all passed on a machine with a faster disk (p99 of 53–133 ms), and so decided nothing. The cause is unknown, and only the benchmark shows the bug.
