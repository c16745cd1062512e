# The server's threads

## Problem

A frozen device must hold up nothing but its own replicas. io_uring moves most blocking to kernel workers, but opening
a file, or a submission for which the file system reads its own metadata, can still block the caller.

## Choice

Each disk has its own thread and ring, and is opened on that thread. Under load its event loop moves to a [shared thread](#shared-threads). An idle disk's thread
wakes only for reports and for a probe every 5 s.

Nothing waits for a disk's thread without a deadline:

- A report asks every thread for a snapshot and waits 250 ms. A thread that does not answer is reported with its
  previous counters, and as stalled after a second. It has at most one such request queued.
- Connections for a disk that is not mounted are answered on a separate thread.
- The state that disks share (last write time, the background budget) is atomics and a mutex that no I/O call holds.

`tests/integration/overload/test_kernel_freeze.py` checks this with `fsfreeze`: a whole server, one disk of 24, a disk frozen
before the server starts, and the log files.

## Shared threads

At the peak rate a disk gets 460 requests/s, so its thread slept once per request on tmpfs and twice on ext4. The sleep itself was a fifth of the
samples, and each request then ran on cold caches. [An earlier attempt](cpu-per-request.md#threads-shared-among-a-servers-disks) dropped sharing because
a submission can block.

**Method.** One build runs as `server0` and another as `server1`, with 24 disks and 11,000 requests/s each, on 8 cores of a busy machine. Cells are
µs per request in two consecutive intervals. Hosts send more reads to the faster server, and reads are cheaper, which understates the gains.

| Design | tmpfs, against a thread per disk | ext4, against a thread per disk |
| --- | --- | --- |
| A thread per disk, all confined to one CPU | 64, 64 against 71, 72 | |
| One thread that submits inline (not isolated) | 51, 54 against 68, 75 | 70, 62 against 104, 95 |
| One thread, submission by kernel workers | the same: tmpfs bypasses the ring | 87, 89 against 121, 134 |
| **That, with threads chosen by load** | 59, 61 against 81, 80 | see the changes below |

Kernel workers cost 17-21 µs per request more than inline submission, and buy the isolation. Not built: inline submission with a watchdog that takes the other
loops away. Their operations in flight complete only on the blocked thread, so it needs Linux AIO as a second I/O path.

**What could still block a shared thread.**

- `open`, `flock`, `stat` and `close`. A loop is pinned to its own thread until it has mounted, and from a failed operation until the next success.
- io_uring serializes some work on regular files by a 6-bit hash of the inode, per thread. Among 24 files a collision is almost certain. ext4 and XFS
  exempt direct writes since Linux 6.4, so other files never share, and `fallocate` runs on the disk's own thread. This is from the kernel's source; only 7.3 was tested.
- An operation completes on the thread that submitted it. A shared thread forwards the completions of a loop that has left. A loop leaves its own thread only with nothing in flight.

**The test was too weak twice.** `fsfreeze` no longer blocks a submission: it returns `EAGAIN` and a worker waits. A frozen device below ext4 did not
either, until a journal commit came due after 5 s. With `commit=1`, `test_frozen_device_affects_no_other_disk_of_its_thread` catches the removal of `IOSQE_ASYNC`: the other disks' volumes eject too.

| Later change, by itself | CPU time, new ÷ old | Kept |
| --- | --- | --- |
| A thread's load limit rises from 0.72 to 0.88 with its disks' latency | ext4: 0.87, 0.85, since one thread replaces two | yes |
| Sharing from a total load of 0.2 cores, against no sharing | ext4 at 4,200 requests/s: 1.02, 1.04; at 5,500: 0.95, 1.01; at 10,000 writes/s on 4 disks: 0.86, 0.85 | from 0.35 |

**Open: latency on ext4.** With 48 disk files on one device at 11,000 requests/s per server, the device completes 60,000 writes and flushes a second, near its limit.
The median latency was 3.3 and 2.2 times that of 4ed11a3 in two series through NBD, against 1.08 before sharing. Other jobs used the same device, and runs with and without
sharing disagree: 5.0 and 2.7 ms against 3.6, 2.0 and 2.8 ms; 7.3, 1.9 and 1.9 ms against 18.4, 3.5 and 1.6 ms; with one server on ext4 and 4 cores, 2.4 and 4.3 ms against 11.3 and 9.2 ms. A guess, not verified, is that
workers submit operations one by one, so that fewer of them share a flush.

[server-cpu.md](server-cpu.md#the-request-path) has the changes to the request path.

## A starved server

The packing took wall time for load. A server without CPU time then looked either saturated or, while it waited inside its system call, idle. Both released all loops to their own threads.

**Method.** Two servers with 24 disks on ext4, each under a cgroup quota, and a closed loop of 48 volumes at depth 4. Runs alternated. Cells are IOPS; active threads; the longest wait in ms.

| Load of a thread | 0.1 cores | 0.2 cores | 0.5 cores |
| --- | --- | --- | --- |
| Wall time | 1,123; 24; 591. 1,180; 23; 954. 1,099; 20; 887 | 3,129; 23; 242. 2,884; 22; 210 | 11,302-13,844; 1; 73-122 |
| At most twice its CPU time | 1,165; 16; 501 | | 11,256; 1; 69 |
| **That, and a process whose threads wait for a CPU is not idle** | 1,647; 1; 325. 2,203; 1; 210. 2,457; 1; 218 | 3,715; 1; 120. 4,334; 5; 167. 4,374; 1; 149 | 11,978-16,427; 1; 64-81 |

The first guess, that the false saturation was the cause, was mostly wrong: the false idleness was. Not built: plain CPU time as the load. A thread that gets 70% of a CPU on a busy
machine would then keep all loops, although more threads would get more. The first version also discounted a task that blocks, which kept its loop on the shared thread;
an existing test showed that.

## Start-up errors

A disk with an overwritten superblock cannot be told from one with foreign data. Refusing to start on foreign data would
thus let one corrupt disk stop 23 good ones. Such a disk is logged, reported as failed and left untouched, and the server
exits only if no disk is usable. It binds its ports before it formats anything, and registers only after a mount, so a
second process started by mistake changes nothing.

## Test switches

`fault_injection` and `simulate_power_loss` each add a layer under the store and the progress monitor, which therefore
see only what a real device would show. Both are off by default: one lets an administrator stall a production disk, and
the other makes a process crash as destructive as a power loss.
