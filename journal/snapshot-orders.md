# Orders for snapshots

## Problem

In 3.0.0 the owner chose a snapshot's id and size, the servers stored any description, and the controller adopted every complete copy that it did not know. An independent model tester used only a host's own
certificate to replace the data of 19 of 34 clones of another volume, to take a snapshot's name, and to grow a layout until no host accepted it. The same adoption listed deleted snapshots and members of failed groups without any attacker.

## How a server verifies

| Option | Result |
| --- | --- |
| The controller tells the servers of each snapshot | Rejected. A snapshot would need the controller to reach the servers, which it does not today. |
| The grant lists the snapshots | Rejected. 250 ids and an RSA certificate exceed the 4 KiB of the state file, and a stream presents its grant only once. |
| Each copy stores its signature, and a backfill forwards it | Rejected. A label has 256 bytes, certificates are replaced, and copies of 3.0.0 have none. |
| Sign only cuts | Rejected. `START_FILL` creates a complete copy with any description, and a backfill's base is a seal. |
| **A signed order in each seal and each start of a fill** | Chosen. It reuses the grant's signature. A backfill asks a controller for its order, so it now needs one to start. |

The server stores the order's fields instead of comparing them, so a snapshot that a restore has renamed can still be copied.

My first plan gave the whole id to the controller. But an owner repeats a cut after a crash, and a group repeats it after a late hold. Two replicas could then hold different contents under one id.
So the order fixes 32 bits, a hash of the request, and the owner draws 32 for each cut.

An order does not expire, since no other rule depends on a server's clock. A replica takes eight cuts per order, and the leader deletes the confirmed ones that it did not record.
A host that replays orders without confirming them keeps that space until its stream ends, up to the 85% at which seals stop.

Servers enforce orders, and are upgraded last. Until all servers of a volume are, the controller accepts the random id of a 3.0.0 host.

## Contents across volumes

Keeping ids unique would need a check over the whole fleet, again after each restore, and would not cover ids that 3.0.0 has recorded twice. Copy volumes and the origins of clones now use SHA-256 of the volume's and the snapshot's id.
A cheap mix would let a host solve for its own id. Accepting the raw id for old clones would have reopened the hole, so the copy volumes of 3.0.0 are deleted, with any wrong ones, and its clones stay where they are.

## Unknown copies

Deleting every unknown copy is wrong, because a restore of etcd may not be detected yet. So the result depends on the copy:

| Copy | Result |
| --- | --- |
| Its request is pending, and its generation and size fit | Recorded |
| A restore has not yet listed all replicas together, and the order is from before it | Adopted |
| Its request has another cut or has ended, or it is no later than the last ended request | Deleted |
| It is later, and has the id prefix of an order | Adopted, under a name that is free |
| Any other | Left alone. Its backfills are postponed, so that they hold up no other. |

At first only a detected restore adopted. In 4 of 1,000 simulator seeds, ordered copies then stayed unlisted: a restore went undetected, or an owner made a cut from before the restore after its verification. A later deletion would have removed them.
No host can forge an order, so one that the record has never had is itself the evidence of a restore.

The time of the last ended request replaces the reliance on the last 32 ids. Such a copy is deleted on its own server, by a record that was read after the listing. A tombstone in the layout would let one node's
description delete the copies on other servers, and had no bound.

## Groups

After a restore, the disks look the same in two histories: the group succeeded and one member was deleted, or the host died between the confirmations of two members. The remaining snapshot must be listed in the first, so it is in both.
A commit mark on the servers was thought only to move that window, which was [wrong](undetectable-cases.md); it is not built yet. The host confirms nothing until every member is sealed, so a frozen or unreachable server leaves no complete copy.
Each cut names its group, and the leader renames the adopted members of all attempts but the last.

## Exports

Refusing writes to an export would eject healthy replicas: a repair goes to every replica, and a resync may copy without comparing. Those writes have the data that a clone already has, so the server acknowledges and drops them,
except where it has reported damage. A replica that a move has copied is writable, and its space is reserved.

## A host's claim of a rollback

Only a host can see some losses, so its flag must still exclude the replica's head. The server now notes whether it or a controller has evidence too. Without any, the copies are a last resort for clones and exports, and the store's checksums and
`has_lost_writes` guard them. They are not the source of a backfill or a revert.
