# Snapshot records

How the controller records snapshots, learns where their copies are, and keeps them through moves, rebuilds and a
restore of etcd. Until independent tests had checked them under faults, the calls and commands existed only in a test program.

## Where the records live

The target is 60,000 volumes with 10 snapshots each. Three operations must be atomic with the volume's record: a cut
counts only if the owner's generation is still current, a deletion adds a tombstone to the layout, and a replica may
leave the layout only if no snapshot needs it.

| Option | Keys | Result |
| --- | --- | --- |
| One key per snapshot | 660,000 | Rejected on paper. The removal of a replica would have to compare a range of keys, and the deletion of a volume would exceed etcd's 128 operations per transaction. |
| One extra key per volume | 120,000 | Rejected on paper. Status reports would not rewrite the snapshots, but each of the three operations would need a transaction on two keys, and the recovery a second kind of record. |
| A bounded list in the volume's record | 60,000 | Chosen. Every operation is the existing compare-and-swap. |

The cost is that each write of the record carries its snapshots. These figures are from one real controller and one
etcd member on 3 shared cores, with 60,000 synthetic records of detached volumes on 300 synthetic servers, and snapshot
names of 45 characters. No heartbeats or attachments were simulated, so the effect on etcd during a mass freeze is unknown.

| | No snapshots | 10 per volume |
| --- | --- | --- |
| A volume's record; a server's | 156 B; 570 B | 1,180 B; 7,780 B |
| `status`, five runs | 0.16–0.25 s | 0.19–0.26 s |
| A scrape of the metrics, three runs | 0.20–0.31 s | 0.34–0.46 s |
| `snapshot list` of one volume; of all, in 60 pages | 0.06 s; 0.06 s | 0.08 s; 4.5 s |
| The controller's memory | 161 MiB | 335 MiB |

One series per snapshot would be 600,000, so the metrics have totals and the 1,000 largest.

The bound is 250, and counts tombstones too. A first design had one bound for each, so a deletion could be refused while
a server was down. With one bound, only a creation is refused.

## Where the copies are

Heartbeats carry one digest per replica, the XOR of its snapshots' ids. The first idea was to compare it with the XOR
of the ids that the record expects. That difference never ends while a copy is legitimately unrecorded, such as during a
creation. So the record stores the digest of the last listing instead, and the leader lists a volume's replicas when a
heartbeat differs from it. A pass then costs one comparison per replica, whatever the number of snapshots.

The owner's reply names the holders at once, so that a clone can follow a snapshot without a wait. But only a server's
listing lets a replica be deleted.

A listing applies only if the record's snapshots did not change since before the listing. Otherwise it would remove the
holders of a snapshot that was created in between.

Until [orders](snapshot-orders.md) replaced this rule, a complete copy that the record did not know was adopted, since absence from etcd deletes nothing. It is deleted only
if the record shows why it exists: its request has another cut, has failed, or its snapshot was deleted. A creation is
therefore stored before the owner is called. If its controller dies, the leader records the cut that it finds, or
expires the request after 60 s.

## Replaced replicas

An owner reads snapshots only from the replicas of its layout, so a replaced replica stays there until the others have
the volume's count of each of its snapshots. A rebuild that needs its slot may still remove it, since a second copy of
the head comes first, unless it is reachable and has a last copy. Its data is then kept, and can be cloned.

Such a replica first kept a repair attachment on a detached volume for as long as its server was down, because any
retiring replica counted as work for a mirror. A unit test showed that.

## Revert

Two things differ from every other use of a repair attachment.

- It writes. The controller assumed that a volume which only repair attachments have held is as clean as at its last
  detach. A replica that missed the revert could then have counted as in sync. A revert now ends that assumption.
- A restore of etcd must neither drop an unfinished revert nor repeat a finished one, which would destroy the guest's
  later writes. The labels decide. The copy starts after every available in-sync replica's label names the target, and
  guests are refused until no in-sync replica's label does.

The recovery takes the layout from the hosts, but neither tombstones nor a revert from it. A host could otherwise
have snapshots deleted.

## Clones and space

A disk's provisioned space is its heads at full size plus its snapshots as allocated. That is again the most that it
can take until the next snapshot, so the test "this disk cannot fill" of automatic moves holds unchanged. A move costs
the head, the snapshots and what a clone inherits, and frees only the first two. The growth forecast follows the head
plus its ancestors: a snapshot empties the head, which would otherwise look like negative growth.

A snapshot is refused if rewriting the volume's *data* would take a disk over 95%. Its size would be the safer measure,
but then a thin volume that is larger than its disk could never have a snapshot.

The design let a clone exceed `overcommit_ratio` and moved it at once. That came with [clone spreading](clone-spreading.md).

With disks on tmpfs and a 2 GiB image with 512 MiB of data, in three runs each: a snapshot took 0.05–0.08 s, attached
or not; a clone of 100 GiB took 0.15–0.16 s with its attach and first read; 20 clones in turn, 3.0–3.2 s.

## What the tests found

- **A clone read zeroes.** A clone of a degraded snapshot starts with one replica. If the second one entered the layout
  before the first attach, its resync copied 0 bytes, and it then served reads: 5 of 12 runs on real processes. A host
  takes an intent bitmap that was never cleared as everything that the replica holds, and inherited data has no intent.
  A clone now starts with a base mark that names no peer, which forces a full comparison: 0 of 12. The first run of the
  test had passed, since it attached the clone before the leader added the replica.
- **Two moves never ended**, in the simulator's full mix of faults. A stale retiring replica kept its slot until the
  others had enough copies, while the replica that would take one needed that slot. Now only a last copy keeps a slot.
  And a read-only disk could not delete a copy, which counted as a listing that was not current.
- **One lost call failed a creation.** The call to the owner had the whole 20 s of the request, so a host's restart
  failed it: 8 of 60 seeds. With 3 s per call, and the owner answering a repeated request with the same cut, 0 of 600.

## What an independent model tester found

On real processes. Bad input, concurrent requests for one name, 250 snapshots through a move, a chain of 256 clones, `declare-lost`, drains, and 970 random
commands with killed controllers and servers, freezes and restores of etcd all held.

- **Concurrent snapshots filled a disk at `overcommit_ratio=1`.** Nine requests for nine volumes each passed the check on a report that lacked the other eight, and guests
  then got `ENOSPC`. The same requests in turn were refused correctly, which was the first experiment and hid it. A reservation in the controller's memory would not cover two
  controllers. The pending request in etcd is one already, so the check now runs after that is stored, and adds the head of every volume on the disk whose cut is pending or not yet listed.
  Two requests near the limit can both be refused.
- **At a ratio of 2, snapshots of all volumes can still fill a disk,** since the 95% rule looks at one volume. A sum over the disk would refuse a nightly snapshot of every volume on any disk
  over 47% full. The rule stays, and the manual says so.
- **A scrub reported a clean volume** whose snapshot no replica could read. The controller dropped that part of the reply.
- **`snapshot revert --wait` reported success** when a later revert had replaced its target. `volume wait` ignored a revert, and a failed one left the health `ok`.
