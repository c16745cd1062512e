# The 2 s at the customer's density

**Question.** Do the 2 s hold with 400 replicas per server and 500 IOPS per host, when every server has its own kernel, disk and link, and is no healthy replica ejected?
One machine cannot answer it. There, all servers share one disk, which saturates at a fraction of this load, and one scheduler, so no server is slow while its peer is fast.
Loopback has no queue either, so the send window never shrinks. [Earlier runs](real-fleet.md) on 113 machines had 966 false ejections and waits of 63 s, with the old overload control.

**Smallest cluster.** 13 servers, 11 machines with 16 hosts each, and one control machine: 2,640 volumes, 406 replicas per server, 88,000 IOPS. A frozen server then affects 15% of the volumes.
Larger clusters have the same load per machine, and add only more connections per server and a worse slowest machine. They follow only if this size passes or leaves the question open.

**Method.** `bench/multi_machine.py` with the steps `5000x20 8000x20 8000x15:SERVER 8000x30` per host machine, on empty disks, and a read-back. A server's 24 disks are sparse files on one ext4 virtio disk.
Traffic passes through a user-space tunnel on one thread, which takes 0.6 cores of each machine. The hypervisor's withheld CPU time and its disks' speed change from minute to minute.

## First runs: 25 machines with 4 cores, at fa069f6b

No run had a wrong read or an error. The versions alternated on the same machines.

| Run | Withheld cores: worst server; worst host machine | Ejections without a fault | Longest wait, s | The same of quiet volumes |
| --- | --- | --- | --- | --- |
| New, with a starved server | 2.8; 1.1 | 1,049 | 16.8 | 15.6 |
| bb4060c, with that server | 2.5; 1.2 | 1,204 | 24.5 | 15.8 |
| New, that server replaced | 0.9; 0.6 | 19 | 4.9 | 1.8 |
| bb4060c | 0.9; 0.5 | 0 | 2.2 | 0.9 |
| New | 1.3; 0.7 | 20 | 5.1 | 2.4 |
| New, sampled every second | 1.5; 1.4 | 355 | 35.0 | 8.9 |

So the new design missed the target, and was no better than the old one. The samples showed five things.

- **Episodes of a slow device.** For 3-10 s at a time, a server's virtio disk took 6-30 ms per write instead of 0.4. Durable journal writes then took 150-1,300 ms, since each also waits for the file system's commit.
  The store still issued 1,500-3,000 batches a second, of three writes each. Most waits and ejections fell into such episodes. That is the case for [group commit](group-commit.md).
- **Probes spread the trouble.** One slow server made its peers run 2,000-9,400 probe writes a second. Two peers entered an episode directly afterwards.
- **Ejections alternate.** They relieved the starved server, so its replicas rejoined at once. 194 of its 391 volumes were ejected again within 85 s.
- **The waits of 15 s** are those of volumes whose starved replica had been ejected before the other one froze.
- **Real stalls.** In the first run, the disks of two servers completed nothing for over 1 s at the same moment. Those 357 ejections were right.

**Wrong guess.** In an episode, a server's loops leave their two shared threads and stay on 24 of their own, because a loop moves only with nothing in flight. That looked like the cause.
But the device slowed first, and the CPU time of the daemon with its kernel workers was about the same in both states.
