# The server's threads

## Problem

A frozen device must hold up nothing but its own replicas. io_uring moves most blocking to kernel workers, but opening
a file, or a submission for which the file system reads its own metadata, can still block the caller.

## Choice

Each disk has its own thread and ring, and is opened on that thread. A pool of threads with several disks each was not
built: it would batch better, but one blocked call would then stop the other disks of that thread. An idle disk's thread
wakes only for reports and for a probe every 5 s.

Nothing waits for a disk's thread without a deadline:

- A report asks every thread for a snapshot and waits 250 ms. A thread that does not answer is reported with its
  previous counters, and as stalled after a second. It has at most one such request queued.
- Connections for a disk that is not mounted are answered on a separate thread.
- The state that disks share (last write time, the background budget) is atomics and a mutex that no I/O call holds.

`tests/integration/test_kernel_freeze.py` checks this with `fsfreeze`: a whole server, one disk of 24, a disk frozen
before the server starts, and the log files.

## Start-up errors

A disk with an overwritten superblock cannot be told from one with foreign data. Refusing to start on foreign data would
thus let one corrupt disk stop 23 good ones. Such a disk is logged, reported as failed and left untouched, and the server
exits only if no disk is usable. It binds its ports before it formats anything, and registers only after a mount, so a
second process started by mistake changes nothing.

## Test switches

`fault_injection` and `simulate_power_loss` each add a layer under the store and the progress monitor, which therefore
see only what a real device would show. Both are off by default: one lets an administrator stall a production disk, and
the other makes a process crash as destructive as a power loss.
