# Detecting a disk that lost acknowledged writes

**Problem.** A disk restored from a copy taken seconds earlier has a current membership record and fence, so the membership
protocol cannot see that it is stale.

| Option | Counterexample |
| --- | --- |
| A write counter per disk | After the rollback, other volumes' writes raise it past the lost value before this volume's host looks. |
| The highest host sequence per replica | Writes complete out of order: a copy that has write 10 but not 9 looks complete. Nobody holds the number of a detached volume that was degraded. |
| Each write carries the peer's mark | Still misses the last writes, and adds 24 bytes to every journal record. |
| **A mark per mount, and the last mark of each of 64 mounts** | Needs someone who remembers a later mark. |

A mount id contains a random number, so a rolled-back disk never repeats one and later writes cannot hide the gap.

| Who remembers | Exact to |
| --- | --- |
| The running host, and its state file (a memory store per acknowledgement) | the last write |
| etcd, after a clean detach | the last write |
| Membership records; the controller, from heartbeats | the last change; a few seconds |

When the host machine is lost, the last seconds have no mark. The attach then keeps a replica whose disk was mounted again only
if no peer suggests that it has more. That can cost one needless resync of the intent ranges after a double fault. We chose it
over preferring one replica as the source of reconciliation, since a hedged read or an ejection would defeat a preference.

**Wrong guess.** The marks stored with the peer's last intent clear looked like more evidence. But a rebuilt replica never covers
a mark from its lost history, and that mark survives until the next clear, so it could condemn the last good copy. These marks
now decide only whether an intent bitmap is valid, where a false alarm costs a full comparison and nothing else.
