# Ten of 200,000 seeds fail

**Found by** `sidewinder-simulate --seed 12000000 --count 200000` at 7316b62. No seed lost data or read wrong data. All ten still reproduce at bb4060c, where they were traced.
They have five causes, of which one was a new bug.

| Seeds | Symptom | Cause | Outcome |
| --- | --- | --- | --- |
| 12080070 | A volume stays stopped | See below | Fixed |
| 12022105, 12050714, 12072432, 12126939, 12180448 | A false ejection at an attach | Each run congests the network, and the ejected server has not answered the open 1.0-1.1 s after the start or the grant. That fits the known issue of slow handshakes; the packets were not traced. | Open |
| 12018814, 12177975 | An attach waits for an unreadable block | The known issue of a bad block that holds the only copy of one of the last writes | Open |
| 12082757 | An attach waits, even after `declare-lost` | A restore of etcd found the final record of an ejection, version 35855.1.3. The host then withdrew it, lost power before it reported that, and the survivor's disk was replaced. The controller takes the other replica for stale. | That replica holds the withdrawal, 35855.1.4, which [an audit now adopts](../etcd-restore/withdrawn-ejection-kept-replica-stale.md). The seed was not rerun, since the generator has changed. |
| 12096643 | A false ejection after a failed record | The disk was read-only when it failed the record at 4.81 s. The host was paused until 6.12 s, and ejected at 6.17 s, when the disk had been healthy for 1.2 s. | No bug of the product: a write error ejects. The check's 1 s does not allow for a paused host. It is unchanged. |

## A detach that names a lost replica never ended

A host stopped its mirror with the record {A, B} while etcd was restored from nothing. B's disk was destroyed, and the operator declared its server lost, so the rebuilt record was {A}.
The controller refused the detach report, since it would let a lost replica rejoin. A serving mirror answers that by ejecting B, but a stopped one can only repeat its record.
So the host stayed "being detached", and refused the volume's next assignment for good.

Such a detach now ends without the clean flag and changes nothing in etcd, like one that names a replica which the restore has missed. The next attach then fences etcd's whole set.
With only this change, bb4060c passes the seed. `GrantsTest.UnknownMemberAfterARestoreRevokesTheVerification` covers it.
