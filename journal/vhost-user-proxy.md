# A proxy keeps each vhost-user connection open

## The problem

A restart of the host daemon closed QEMU's connection. QEMU then does three harmful things, by its source (`vhost_user_blk_connect`, `vhost_dev_stop`) and by our tests:

- It discards the dirty log of a running migration, so completed reads are undone on the destination.
- It starts the rings again at the reconnect, even for a stopped VM. The daemon then ran requests of a VM whose other copy had moved on.
- It handles the disconnected state badly. QEMU 7.2 never reconnects if the device was stopped, 11.1 crashes in a save, and a disk that libvirt 9.0 hot-plugged has no reconnect option.

Release 2.0.1 had a rule for each symptom, a `socket-keeper` process that answered a few messages, and eight rows of known issues. The rules could not be completed, because a reconnect hides whether the VM runs.

## Options

| Option | Result |
| --- | --- |
| More rules in the keeper | Two attempts had failed; see [the lost log](bugs/front-ends/restart-loses-dirty-log.md). |
| Pass the socket to the next daemon, as systemd's descriptor store would | Not built. Nobody answers QEMU meanwhile, so a pause or a migration blocks its main loop, and a detach has no successor. A crash also loses a half-handled message. |
| One proxy for all connections of a host | Not built. It saves 2.3 MiB per disk, but one failure or one blocking descriptor would affect every guest, and it could never be upgraded. |
| **One proxy per connection** | Chosen. A Python prototype made eight expected failures pass. |

## Design

The daemon admits a client as before, and then starts the proxy with a socket pair. So a refused client costs no process. The proxy forwards control messages, and stores the latest settings
and descriptors (`FrontendSettings`). Requests never pass through it. It passes QEMU's own socket to each later daemon, which identifies and admits QEMU as if it had reconnected.

- **It keeps nothing mapped.** It needs two ring indexes and a few bytes of the log, and uses `pread` and `pwrite`, so guest memory costs it no page tables.
- **It answers only after the daemon's socket has closed.** Until then the daemon may touch the rings. A stalled daemon therefore stalls QEMU's control messages, as before.
- **A stop without a daemon reports the used index,** and unfinished requests run at the next start. The proxy marks the rings dirty when a daemon goes, since it can die between a store and its mark.
- **A connection that began as a reconnect is not trusted** until the guest adds a request or QEMU stops the device. That holds for every VM after the upgrade.
- **The open log belongs to a connection id.** The first plan was to clear `is_log_inherited` at every replay. That would let a later connection vouch for an earlier one's lost log.
- **The end of a log goes to a file.** The first plan reported it in the replay. But libvirt destroys the source as soon as a paused VM has arrived, the proxy exits with it, and the destination
  would wait forever. The file is also written when a log is enabled, or the next log would continue under the previous one's number (`test_log_that_starts_during_an_outage_is_not_mistaken_for_the_previous_one`).
- **A first start waits for a daemon only beside a peer.** The prototype's design made every first start wait. QEMU holds its global lock meanwhile, so a detach of a disk that the guest had not started would freeze the whole VM.
- **The daemon takes over from a dead proxy.** It has the socket and the settings anyway. The proxy brackets each message with `kProxyBusy` and `kProxyIdle`, so the daemon knows whether one was lost. If so, it closes the connection.
- **No cached size is refreshed.** Each new session tells QEMU that the configuration has changed, as it did after a reconnect, and QEMU then reads it from that daemon.
- **A downgrade** shows as a public socket that accepts connections without a private one, three times in 0.3 s. The proxy then closes QEMU's connection, but only while the device is started, for QEMU 7.2's sake.

Deleted: the keeper, its block files and stop locks, the three start permissions, the polling of the log's bits, and `is_log_reset`.

## If the proxy dies together with the daemon

That happens with a container, and at the upgrade. The rules of 2.0.1 apply, with three changes that make them fail safely. The first two were unacceptable while every restart was a reconnect.

| Case | Before | Now | Cost |
| --- | --- | --- | --- |
| A stopped source's host never heard of the destination's write, and is detached and attached again | It repeated an old write | A standby's guest that was not seen running is outdated at a detach | A running guest's outstanding requests wait until it adds one |
| The source is reset after a migration that lost its log | The destination ran for 1 s, and sometimes got its disk | A reset never counts as a drain, and neither do cleared bits | The destination blocks if the guest was reset, or paused before the reconnect, during such a migration |
| The hosts have no contact, or a saved VM is restored after a detach | It got its disk with undone reads in its memory | A mark in its memory shows the loss | The migration of an idle disk fails too, and the VM runs for about 1 s without that disk before it blocks |

**A wrong guess.** `ResetProbe` was deleted too, so that only a new request proved that the migration had outlasted the reconnect. Two existing tests then failed: their guests' only request was already in the ring.
The probe came back. The cause of "sometimes got its disk" was not traced. The likely one is that a reset makes QEMU read the log before it stops the device, and the polling took that for a drain.

**The mark.** Earlier entries called the third case undecidable, as the destination's host sees the same messages with and without a lost log. But it also sees guest memory. QEMU waits for the reply to the message
that enables the log before it sends any page. The daemon or the proxy then sets a bit in the high byte of each used ring's flags, and clears it, as a logged write, when it stops the queue. A VM that arrives with the bit has missed that stop.
The virtio specification allows only the values 0 and 1 there. Drivers test only the lowest bit, and no other field of the ring is unused while every element is a record.
Three new tests failed without the mark (`test_save_is_restored_on_another_host_only_if_its_log_was_read`, `test_lost_log_is_detected_without_contact_between_the_hosts`).
A VM that was stopped at its reconnect gets no mark, since QEMU would save it without a stop (`test_guest_that_was_paused_at_its_reconnect_can_be_saved`).

That was the first version; [the review](#an-independent-review) changed when the mark is set, and removed two of the costs.

A destination whose own daemon and proxy die while it is blocked also runs, because QEMU ignores a failed start. It never gets its disk, and blocks again at the reconnect.

## Measurements

Fifteen QEMU 7.2 guests with one volume each, on three cores that they shared with the cluster and with compilers. A script signalled the daemon, started the next one 10 ms after its exit, and timed
from the signal until a write of every guest had completed. Each release had three runs, alternately, of three restarts per signal.

| | SIGKILL | SIGTERM |
| --- | --- | --- |
| 2.0.1 | 1.18–1.26 s | 1.12–1.24 s |
| Proxy, with systemd's former `RestartSec` of 100 ms (two runs) | 0.42–0.51 s | 0.44–0.55 s |
| Proxy | 0.27–0.33 s | 0.29–0.39 s |

**That version narrowly missed the target of 0.3 s** on these cores; the median is 0.31 s. The proxy's share is its retry interval of 10 ms. The old daemon takes 60–160 ms to exit, and the new one about 200 ms to start and to open 30 TLS connections.
Of the exit, 50–130 ms is the kernel's teardown of the [AIO context that signals interrupts](bugs/security/blocking-eventfd-stalls-host.md): a process that has only such a context took that long to die, and 1 ms without one.
Much touched guest memory [adds to the exit](bugs/front-ends/touched-memory-delays-restart.md).

Two later changes met it. Each pair is 18 restarts per version with the same script, alternately, on three busy cores:

| Change | Before | After |
| --- | --- | --- |
| Signal interrupts through a small io_uring per thread | 0.31–0.46 s, median 0.36 s | 0.18–0.32 s, median 0.24 s |
| Reserve the descriptor table before the first thread starts | 0.18–0.38 s, median 0.28 s | 0.16–0.30 s, median 0.22 s |

A killed daemon now exits in about 10 ms. A signal took 0.7 µs through AIO, and takes 0.5 µs, or 1.3 µs if the thread's previous one was for another queue. A plain write takes 0.3 µs, but can block.
A ring per queue would always take 0.5 µs, but rings count as locked memory, and a guest chooses its number of queues. The second cause showed as a gap of 120 ms in the log: the kernel waits for an RCU grace period
at each doubling of a shared descriptor table. That is inferred from the gain, and was not traced.

A stress run gave Linux guests with two queues four verified writers, under QEMU 7.2, 10.0 and 11.1. In 170 s they were paused 300 times and migrated 100 times between two hosts, whose daemons were
killed or stopped 381 times at random. No request failed or returned wrong data, and no VM hung.

A proxy has one thread, 13 descriptors for one queue, 2.2 MiB of private memory and 128 KiB of page tables. While it has a daemon it never wakes between control messages. Without one it retries every 10 ms for 2 s, and then every 100 ms.

## An independent review

An independent model tester found the following. Each named test failed before its fix.

| Find | Fix | Test |
| --- | --- | --- |
| A read that a reconnect replayed during a save set no mark. After a second outage, another host ran the VM without it. | The mark precedes the first logged completion, whatever is known of the guest. | `test_lost_log_is_detected_if_the_used_ring_was_sent_before_its_mark` |
| An idle disk's intact VM was refused, after libvirt would have destroyed its source. | The same; no completion, no mark. The proxy no longer sets one. | `test_idle_disk_needs_no_dirty_log` |
| hugetlbfs refuses `pwrite`, so the proxy could not clear the mark of a guest with huge pages, and its intact VM would be refused. | It maps that one page. The machine had no huge pages, so the test forbids the call by a file size limit. | `test_proxy_clears_the_mark_in_memory_that_does_not_support_write_calls` |
| A driver that compares the flags with 0 hung during every migration. | The daemon polls; see below. | `test_driver_that_notifies_only_for_zero_flags_works_during_a_migration` |
| A VM that was paused before its reconnect blocked on the destination, also at the upgrade. 2.0.1 migrated it. | The daemon watches the refilled log again. Once QEMU has read it, and its main loop shows that no reset did, it clears the mark and closes the log. | `test_guest_that_was_paused_before_its_reconnect_completes_its_migration` |
| A reset still released a destination without its pages, in 3 of 12 runs under load. | See below. Then 0 of 12. | `test_paused_destination_without_a_page_does_not_run_after_a_reset` |
| If no proxy could start, as at a process limit, the guest got no disk. | The daemon serves the connection itself. | `test_daemon_serves_a_new_guest_after_its_executable_is_replaced` |
| A proxy that was killed during a drain hung the disk of QEMU 7.2. | The daemon has not replied yet, so it replies to QEMU. | `test_daemon_answers_the_stop_that_a_killed_proxy_has_forwarded` |

**The cause of "sometimes got its disk."** `ResetProbe` tests whether any process still has the inflight file open. The daemon's own mapping counted, and another thread unmaps it, sometimes after QEMU's reply.
The daemon now replaces the mapping before it asks.

**The flags.** The specification requires a notification for the value 0 and advises against one for 1, so a driver may compare the whole field. The sources of virtio-win and Linux test the lowest bit, and SeaBIOS always notifies.
But a code search found several small drivers that compare with 0. With an event index, the decision does not involve the flags. No conforming field was as good:

- `avail_event` is free without an event index, but SeaBIOS allocates its used ring without that field.
- An element that is not published yet moves with each completion, and a full queue with indirect descriptors has none.
- The lowest bit already marks a partial completion.

So the value stays, and the daemon polls a marked queue without an event index every millisecond.

**A wrong guess, by author and tester alike.** Both expected a late mark to be lost with the log. The tester built a second check: the destination compared its used index with the base index in QEMU's device state.
Its test passed without it, on QEMU 7.2 and 10.0. QEMU unmaps the used ring as written whenever it stops a queue, even at a disconnect, and so sends that page again. The check was deleted, and the mark could be set later instead.

**What remains undecidable.** Clearing the last mark and replying to the stop are two steps. If both processes die between them, QEMU sends the cleared mark and discards the log. If neither dies, it sends the same ring, and reads the log.
The destination cannot tell a stale buffer from a fresh one. The source's state file does not reach a host without contact, and waiting for it would block every restore after a host's loss.
In the other order, QEMU may send the page before the mark is cleared, and it awaits no later reply that could hold it back. That would refuse intact VMs without any fault.

**Two costs stay, without a proxy.** Until it starts its queues, a VM that was reset during its migration looks like one whose source was reset afterwards, and QEMU runs it before the daemon sees them. A block costs a VM that was rebooting anyway.
And an idle guest on a detached standby looks like a stopped source, whose requests must not run.

**What held:** two disks with one proxy killed, an upgrade of the source during a migration, a replaced executable, a revoked VM beside its successor, descriptor limits, and twelve connections without a leaked descriptor or zombie.
After the fixes, the stress run passed again with 92 migrations and 253 restarts.
An upgrade of the destination's host during a migration leaves that QEMU blocked by the old keeper, before the VM runs.
