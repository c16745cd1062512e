# Measuring the restart of a full server

**Problem.** A server with 400 full-size replicas must restart within 10 s. Only the mount of one disk had been timed, without
the daemon, a journal or hosts. No test machine holds 118 TB.

| Way to fill the disks | Result |
| --- | --- |
| One write per extent through the store, dropping the data, as `sidewinder-store-benchmark scale` does | Not tried: 113 million writes, and their write intent would make the hosts reconcile every volume. |
| **Write the extent tables directly, in random order** | With 400 hosts, all preparation takes 43 s. The sparse files read as zeroes, so the read checker works unchanged. |

The peer server is killed too and stays down. Otherwise it would answer the reads, and the time would be that of a resync.
Disks of 4,880 GiB are the worst case: a slightly larger one gets 2 MiB extents and half the table.

| Disks; hosts | Until every replica is read and checked | Memory |
| --- | --- | --- |
| 2 on tmpfs, with 34 replicas; 4 | 1.7 s, 1.7 s | 33–34 MiB per TB |
| 24 on tmpfs; 400 | 4.9 s, 4.1 s, 3.8 s | 29 MiB per TB |
| 24 on one ext4 disk; 40 | 3.4 s, 3.3 s, 3.3 s | 29 MiB per TB |

The mount needed no change. It takes about one core-second per disk, and the disks mount in parallel, so a server with very few
cores would miss the target. That was not run.

With format 2, a mount reads both copies of each table: 4.0 GiB of metadata in all. With 24 disks on one ext4 disk and 40 hosts, on a
machine with a load average of 56 on 32 cores, the restarts took 8.4, 7.7 and 7.5 s. The checksum logs were nearly empty; a full one adds 32 MiB per disk.

## With full checksum logs

In format 5 a mount reads a checksum log of up to 67 MB twice, and the runs above had nearly none. Filling 24 logs through real guests would take 80 million writes.
`--full-logs` leaves one extent in each 128 MiB free, and lets the real store write zeroes to every second block of those: 4.6 million writes per disk, which exceed a period of the sweep.
Only their data is dropped, and the sparse file returns the same. Every sweep group then has pending changes, but only one page of each takes space.

| Disks on tmpfs; traffic before the kill | Until every replica is read, s | Metadata read and written, per disk | Peak memory before the kill, MB per TB |
| --- | --- | --- | --- |
| 24 with 118 TB, on 32 idle cores; 13,000 IOPS from 40 hosts | 4.5, 4.2 | 300 MiB | 60, 58 |
| 2, on three busy cores; their share of a burst, with the reference tails | 5.7, 5.9 | 700 and 600 MiB | 76, **120** |

The period needs no shortening. The 7 GiB of the first row come from memory; 24 real disks would each deliver 300 MiB.

The peak of 120 **missed** the 100 MB. It was reached during the mount after a crash in a burst, which held the whole journal in memory: a second run had 121 directly after that restart, and 86 after the next. Replaying the journal in parts was not built.
After that mount the server had 68. The burst with 24 disks completed one restart, but had not ended 90 s into the second round when its time ran out, and left no figures. That was not diagnosed.
The page cache is nearly empty in these runs, but it shares one bound of 24 MiB per TiB with the log's changes.

## Overwritten payloads

An independent model tester took up both open points. The write-back cache bounds the distinct blocks that wait for a checkpoint, but overwrites of hot blocks fill the journal, and each payload kept its 4 MiB segment in memory.

| Option | Result |
| --- | --- |
| Replay in parts, with write-back between them | Not built. An early write-back could overwrite a later direct write, and a mount writes nothing until it has checked everything. |
| Few disks replay at a time | Not built. One slow disk would delay the others. |
| Copy each payload out of its segment, and drop those whose blocks are all overwritten | A peak of 50 MB per TB instead of 63, with two disks and empty logs. |
| **The same with one buffer per segment, newest segment first** | Also 50. Kept, since many small aligned allocations can fragment the heap. |

With both, the server then stays at 41 MiB per TB instead of 35. We had blamed the small allocations for that, wrongly.
With `--disks 2 --volumes 34 --hosts 2 --slow-disks --full-logs --rate 11000 --load-seconds 8`, the peaks after two crashes were 71 and 69 MB per TB, against 87 twice without the change. That is one run each, and neither reached the earlier 120. The benchmark's working set is small; a burst without overwrites gains only the batch headers.

The run that had not ended was not reproduced. With 24 disks, empty logs and `--rate 130000` on three busy cores, both rounds ended with every read right, and the volumes healed within 10 s.
But each restart took 42 s: that rate left 500,000 requests outstanding at the kill, and the restarted server had to serve them too. Such a backlog may also explain the earlier run. The benchmark now logs it.
