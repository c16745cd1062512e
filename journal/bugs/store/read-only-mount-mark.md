# A read-only mount made an intact last copy count as rolled back

**Found by** an independent model tester.

**Symptom.** A server restarted on a read-only file system, and then lost power. Its replica had every acknowledged write, but was flagged as rolled back, and the volume waited for a salvage.

**Cause.** The first, writable mount attempt failed at its checkpoint, which stayed readable in the disk's cache. The read-only mount derived its id from that checkpoint, and the host and the controller stored the id as their mark.

**Every source of marks.**

| Source | Rests on |
| --- | --- |
| The reply to a write, a read or a record; the mark in `run_directory`; a heartbeat | Journal records whose durable write has completed |
| The mark block of the disk | The same. The block itself may be in the cache, but what it says is true. |
| The history of a writable mount | A flush before the mount reads anything, and a durable checkpoint before it serves |
| A read-only mount | Whatever the disk returns: a failed checkpoint, and failed journal writes too |

**Options.**

| Option | Result |
| --- | --- |
| Flush before a read-only mount | The flush fails on such a disk. On a read-only file system its success proves nothing. |
| Derive the id from the last mount that has a record | Covers the reported case. But a disk usually starts to fail under load, so its cache also holds failed journal writes, and one of those would flag every replica of the disk. |
| Derive it from the mark block | That lags behind the acknowledged writes, so it would replace a host's exact mark with a weaker one. |
| Store no mark of a read-only mount | Never flags an intact replica. But an attach can serve the previous owner's unacknowledged write from the cache, or copy it to a new replica. After a power loss the next read would differ. |
| The same, except at an attach that finds writes of its own volume in the journal | The first fix. That attach took the last mark with a record. A power loss that dropped one unacknowledged record then flagged the last copy, even if nobody had read that write. |
| Take that mark only when a read overlaps a replayed write | Not built. It gains seconds, since the rebuild of a read-only last copy starts at once and reads everything. |
| Omit unproven records from the replay | Not built. Without the server's mark they may be acknowledged. |
| **Store no mark, and treat each write that nothing proves durable as a failed write** | Chosen. |

A running host needs no new mark: the disk has only writes that its mark covers, or that it still holds and sends again. The controller's mark applies to all replicas of a disk, so it never advances on a read-only mount (`is_mark_volatile`).

**The wrong guess** behind the exception was that a mount cannot tell a cached record from a durable one. Alone it cannot, but four things can: a later batch's `durable_sequence`, the mark block, the mark in the server's
`run_directory`, and the host's mark. Either of the last two covers every acknowledged write. The server lists the writes that its three leave unproven, and the host drops those that its own mark has.

The rest is what a failed write is before a restart: visible, but not durable. So the host gives their reads the server's refusal of a failed write, and the existing rules apply. A guest's read waits, a copy includes the write,
and that copy is repeated if the source's connection ends.

**Cost.** If the host and the server have both lost their marks, reads of the acknowledged writes that the mark block lacks, those of the last 50 to 500 ms, wait for the rebuild too. A server of release 2.0.1 sends no list.
At first all of its replayed writes waited. An independent model tester showed that this hung acknowledged writes in a rolling upgrade, in five of five orders of crashes, which a 2.0.1 host served.
That server lists the writes in journal order, so if the host's mark lacks the disk's last N records, only the last N writes wait. On a disk that other volumes have written since, or without the host's mark, that can still be all of them,
until the rebuild or the server's upgrade.

**Test.** `test_power_loss_after_a_read_only_mount_spares_the_last_copy` and `test_cached_journal_record_of_a_read_only_mount_is_no_mark` in tests/integration/disks/test_read_only_mount.py, and `OpenStateTest`.
