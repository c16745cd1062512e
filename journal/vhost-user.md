# The vhost-user-blk back end

## Problem

QEMU's NBD client keeps 16 requests in flight and copies all data through a socket. vhost-user removes both limits, but
puts the guest's memory, which the guest can change at any time, into the host daemon.

## Decisions

- **One copy of write data.** Sending from guest memory would save a copy, but a guest that changes a page in flight
  would give the replicas different bytes. Read data is copied in only when its request completes.
- **The in-flight region.** After a crash QEMU resumes at the used index, which is right only if requests complete in
  order. Completing in order would make every read wait behind a write that waits for an ejection. So the back end records
  its requests in memory that QEMU keeps, and replays them in their original order.
- **No flush feature.** Every write is durable, so the guest sees a write-through disk and sends no flushes.
- **Bounds belong to the export, not the connection.** Otherwise a front end that reconnects during a freeze would add
  96 MiB each time.
- **A malformed descriptor chain stops its queue.** There may be no status byte to report an error in. An invalid request
  in a valid chain gets an error status.
- **The guest is untrusted, QEMU is not.** Region sizes are checked against their files, and a SIGBUS handler stops
  only the queues of a front end that truncates a file afterwards. Requiring seals instead would exclude hugetlbfs files,
  and would not cover an exhausted pool of huge pages. A front end that clears `O_NONBLOCK` on its eventfds can still
  block a data thread.

## What went wrong

- The bounds were 1,024 requests and 32 MiB, and only NBD had been through the burst. One volume then reached 3,400 IOPS at a constant
  300 ms and 8,500 with the reference tails, where the busiest needs 10,700. Both front ends now share one pair of bounds.
- When QEMU exits, the host's mapping is the last reference to the guest's memory, and its `munmap` frees every page. That took 152-158 ms
  for 512 MiB on the data thread, so by extrapolation a 64 GiB guest would have stalled the thread's other volumes for 20 s. A profile of
  the burst's end showed it. A thread of its own now unmaps each region.
- QEMU does not read the capacity after a reconnect, so the back end announces a configuration change whenever a
  connection starts without having read the current size.
- The first fuzzer ran 116,000 inputs and never reached the block device, because mutation did not find a valid chain. It
  now has a step that writes one, and reaches reads, writes and zeroing within 15 s.
- A busy guest with two processors crashed after 2 of 6 live migrations, which looked like a missing entry in the dirty
  log. But it also crashed after 1 of 6 on QEMU's own virtio-blk with a local file. The suspect is QEMU 7.2's
  word-at-a-time dirty tracking under software emulation, which it uses only if the memory size is a multiple of 256 KiB.
  With 8 KiB more memory, 32 of 32 migrations ran without a crash, so the test guest has that size.

## Limit

QEMU retries a closed vhost-user socket in whole seconds, so a restart of the host daemon costs a guest at least 1 s,
and 2 s if the socket is not back within the first second.
