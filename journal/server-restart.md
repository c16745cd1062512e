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

The peak of 120 **misses** the 100 MB. It is reached during the mount after a crash in a burst, which holds the whole journal in memory: a second run had 121 directly after that restart, and 86 after the next. Replaying the journal in parts was not built.
After that mount the server had 68. The burst with 24 disks completed one restart, but had not ended 90 s into the second round when its time ran out, and left no figures. That was not diagnosed.
The page cache is nearly empty in these runs, but it shares one bound of 24 MiB per TiB with the log's changes.
