# A kernel block device

## The problem

An unpatched Nova, a CSI driver and an operator who wants to mount a volume all need a device path. `nbdfuse` with a loop device, and `nbd-client -persist`, both gave I/O errors at a
daemon restart. Debian 12's kernel has `nbd` but no `ublk`, so the choice was how to drive `nbd`. The facts below come from `drivers/block/nbd.c`, `block/blk-mq.c` and
`block/blk-timeout.c` of Debian's Linux 6.1.197, and from `nbd.c` of its 6.12.124.

## Repeating requests after a restart

When a socket dies, the driver repeats a request that it has already sent only from its timeout handler. No command makes it do so earlier.

| Option | Result |
| --- | --- |
| `NBD_ATTR_TIMEOUT` of 1 s, the smallest | The first plan, and what a prototype did: 1.5 to 1.6 s at a restart, but one timeout fired after 2.0 s. Every timeout also closes a healthy connection. A request that needs over 1 s, behind a rate limit or during a handover, is then cancelled and repeated, possibly forever. |
| No timeout | The connection stays, and a request is repeated only if its socket was replaced. But the handler then runs every 30 s. |
| Raise the timeout while the volume is slow | A request keeps the timeout of its first start, so a restart in that state costs 30 s. Not built. |
| A process that keeps the socket, like the vhost-user proxy | The driver would accept old replies on a new socket. But a kill can fall inside a request, so the process would have to relay or journal every byte. Not built. |
| **No driver timeout, and 750 ms in the queue's `io_timeout`** | Chosen. The handler never closes the connection, and repeats requests soon after a reconnect. |

The prototype's 2.0 s has a cause: `blk_add_timer` rounds its first expiry up by 256 jiffies, which is 1.02 s. Hence 750 ms, for a bound of 1.8 s. With two servers paused for 4 s, the
device waited 4.4 to 4.6 s and kept its connection. At 25 IOPS and depth 128, requests waited up to 10 s and none was repeated. With one server frozen, the longest wait was 0.53 to 0.89 s.

The choice has two costs. The kernel logs each waiting request every 750 ms, without a rate limit. And the daemon needs `CAP_DAC_OVERRIDE` for sysfs, beside `CAP_SYS_ADMIN`.
A privileged helper would keep the daemon unprivileged, at the price of a second service and a protocol. At first every host's unit had the capabilities, which made a daemon that parses guests' requests
equivalent to root on hosts that map nothing. They are now a drop-in of the package `sidewinder-kernel-nbd`. The helper is the next step for hosts that do map devices.

The plan also exempted devices from the rules for undone migrations, since timeouts would look like disconnects. Without those timeouts the exemption is unnecessary, and a device counts as a VM there.
A write that waited in the kernel while the destination's daemon was down, and the source wrote, was held and then failed at the detach.

## Other settings

| Setting | Reason in the source |
| --- | --- |
| Connect with size 0, configure, then resize | udev reads a new device at once. Its requests would keep 30 s, and a change of the scheduler waits for them, on a stalled volume forever. |
| Scheduler `none` | A signal can interrupt a send. With a scheduler, the rest goes out under another tag than the header named. |
| Requests of at most 512 KiB | The timeout handler holds a request's lock while it waits for the sender, and the receiver needs that lock. So the daemon must never stop reading because of unread replies: 128 requests take 64 of its 96 MiB. |
| No flush or FUA flag | The queue is then write-through, and the kernel completes a flush without a round trip. |
| A dead-connection timeout of ten years | It has no value for "never", and its expiry fails the device. |
| `PR_SET_IO_FLUSHER` | The daemon's allocations must not wait for writeback to its own device. For the same reason it never opens the device, and finds mounts in `/proc`. |
| Reconnect again when the new socket closes | A reconfigure reports success and drops the socket if the kernel has not yet noticed the old one's end. |
| One thread for all netlink calls | The kernel serializes them anyway, and the order lets a disconnect follow an unfinished connect. |

## Resizes on Linux 6.12

`nbd_set_size` freezes the queue, so it waits uninterruptibly for every request, while it holds the generic netlink mutex. If the socket dies then, the requests need a reconnect, which needs that mutex.
An independent model tester reproduced the hang at the first attempt, with a volume limited to 25 IOPS and a SIGKILL. The daemon kept its files, so no successor started, and every volume of the host hung until a reboot.

| Option | Verdict |
| --- | --- |
| Defer the resize on a stalled volume | Kept, but it only narrows the window to one request's latency. |
| Resize in a child process | Frees the daemon and its sockets. The mutex stays held, so no device on the host could ever reconnect. |
| Let that child hold the daemon's end of the socket | Worse: a sender would block in `sendmsg` with `tx_lock`, which the timeout handler needs. |
| A second connection as a spare | With two, every timeout closes a healthy connection. |
| A process that relays and repeats the requests during a resize | The only one that fails no request, if that process survives. It must take over the socket between two requests, and later daemons would have to admit it as the device. Not built. |
| **A child process, and driver timeouts only during the resize** | Chosen. The requests fail after 8 s, or 2 s without a connection, which ends the freeze. |

Three details follow from the source. A request keeps the timeouts that it started with, so the child waits for the older ones before and after it sets the driver's: a write to `max_sectors_kb` does that without the mutex.
I first used the write to `io_timeout` for this, but 6.12.124 exempts it from the freeze. A request with the old 750 ms then closed the connection in one ordinary resize of three; the test now pauses the daemon in one.
The message with the size also restores the timeouts, since the driver applies them afterwards, even if the child has been killed. And a reconnect clears the flag `NBD_RT_DISCONNECTED`, so the device works again.

The costs are a process and three freezes instead of one for each resize, and that a volume that stalls for 8 s in that window now fails requests instead of waiting.

The slower resize exposed an older bug. A restarted daemon that replaced a device created it before it knew the volume's size, so for 250 ms the path led to an empty device. It now waits for the size.
I suspected that inherited devices failed requests in that window too. They do not, since their session waits for the attachment's start.

## Where the record is

The plan was a file with the index, an identifier and the assignment sequence. A crash between the connect and that file would leave a device that nobody knows. Instead the backend identifier
holds the host, the volume id and the sequence, and the symbolic link says that the device is valid. A starting daemon lists `/sys/block`, disconnects its devices that have no link, and removes links that
have no device. Removing the link is the one atomic step of a revocation.

The kernel does not reuse an index while the old device is open, so an old opener never reaches another volume. It sends `NBD_CMD_DISC` while it fails its requests, so the session treats that as
an abandoned connection, whose waiting writes must not run.

## Speed

The [manual](../docs/block-devices.md#speed) has the second of two runs against the NBD socket. The first gave medians of 0.64, 1.09, 1.00, 1.09, 1.01 and 0.98 in the same order. Only the loss on
reads at depth 1 repeats; the emulated guest's noise hides the rest.

## Memory pressure

Buffered writes of 400 MiB with 178 and 261 MiB available, in a guest that also held the servers and their disks in memory, never deadlocked or failed a request. But both runs ended in the OOM killer,
with 50 MiB dirty or under writeback. It chose the host daemon, and with the unit's `OOMScoreAdjust=-900` the writer. The share of each consumer was not measured, nor a run without `PR_SET_IO_FLUSHER`.

## An independent model tester's checks

udev probed the devices. With Debian's rules, `udevadm test` made `/dev/disk/by-label/root` for a guest's partition, and ordered `vgchange -aay` for a guest's volume group, which would then
block the detach. The package's rule matches the backend identifier, which the kernel has before the device has a size. With it, neither happened.

These held, once each: a takeover of a mounted ext4 with dirty pages (the new host's data stayed identical); an etcd restore that lost an attach and a takeover; a link that could not be created
after the precheck (undone, with no device left); 24 devices through a daemon kill; a detach under an active logical volume; a 2.0.1 host; and a paused QEMU with the printed arguments, which wrote through
its disk and locked a second QEMU out. A suspension of the owner ends the device, as the manual says, although a VM on a socket survives one.

Cinder's two limits stay. Nova's driver for the type `local` and os-brick's connector both raise `NotImplementedError` for an extend. And a leftover attachment cannot be told from a used one, because
the kernel does not publish a device's open count; detaching on a guess would fail a running VM permanently.

## Wrong guesses

- The first test of an undone migration failed with correct code. busybox's `dd oflag=direct` had written into the page cache of a device that was held open. The earlier checks of stale writes had
  passed only because the read before such a write failed. The guest now has coreutils' `dd`.
- With the default `io_timeout`, a restart costs 31 s, and counted as a tool, a destination overwrites its resumed source. The test fails for both. It passed without the device's own
  comparison of sequences even with a missed detach and no other writer, where the servers' refusal ends the device. The comparison matters when the state file
  is newer than an inherited device, as after a kill between storing an assignment and unmapping. The test now has that case.
- A 9p root needs Debian's generic kernel. The programs and their libraries fit in an initramfs of about 140 MB, which boots in 5 s.
