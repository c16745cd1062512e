# Confining hosts to their volumes

## Problem

A server discarded the peer's identity and accepted any higher generation. Any host certificate and two ids, which every former owner knows, were enough
to read, overwrite and fence a volume. There was no revocation, and a cloned host and its original fenced each other continuously.

## How a server learns the owner

Only the chosen option was built. The others were rejected on paper.

| Option | Why not |
| --- | --- |
| The controller sends each server an access list | An attach would need the controller to reach every replica's server. A partition between those two would eject a healthy replica. |
| Grants signed with a cluster key in etcd | A server that restarts with the control plane down needs the key, and has no storage but its disks. A restored snapshot may lack the key. |
| **Grants signed with the controller's TLS key** | Chosen. The server has the CA file already. A grant carries the certificate, and is replaced through the heartbeat when that changes. |

## How a grant ends

The first plan was to raise the fence at a detach. But fences are evidence: a host treats a fence above etcd's last generation as a sign of a restored etcd,
and so does the server audit. A floor on the generation alone also fails, since an owner may rightly serve under a generation below etcd's.

So each replica stores the latest `(generation, assignment sequence, host)` beside its fence. An older grant is refused only if it names another host. The same message is
signed for hosts, sent at a detach, and repeated in heartbeat replies when a hash of the server's list differs. A former owner is answered
"fenced" with its own generation plus one: a plain refusal would look like an outage, and its guest would hang instead of failing.

The generation in the grant is an upper bound. Without it an owner could store a fence or a record of 2^62, and lock out all its successors.

The control connection presents the grant in a progress request, because an older server closes a connection on an unknown frame type but ignores an unknown field.
Inferring its rights from the stream was rejected: a poll can overtake the open, and a refused poll would count as silence.

## What the audit of the gRPC methods found

| Method | Omission | Now |
| --- | --- | --- |
| Heartbeat, then `GetHostStatus` | A host could report any volume with a high sequence. That declares a restore, whose verification made it the owner. | The verification needs a grant. Ignoring the claim is not enough, since it would declare restores for ever, so it is detached. |
| `ForwardRead` | The standby accepted data from any host. The owner's errors showed whether a volume was attached. | The standby checks the name. There is one error. |
| `ReportEvents` | A host could name any host and volume. | The host is overwritten, and a foreign volume moves to the detail. |
| `FetchRecord`, `ReportRecord`, `ReportDetach`, `AcquireVolume`, `RequestHandover` | Errors gave a foreign volume's name or generation. | One message. |
| `ServerService` | Accepted administrators, whom nothing needed, and who left no event. | Controllers only. |

## Duplicate daemons

A lease on the name would delay every restart by its duration. An id in a file is cloned with the machine. The boot id is shared by containers.
So the id is random per process, and the controller asks the registered address who is there.

## Upgrade

One run of `bench/rolling_upgrade.py` (8 nodes, 12 volumes, 15,254 requests) had no error, ejection or refusal. The longest waits were 5 ms while
controllers restarted, 219 ms for hosts and 275 ms for servers. The cost of verifying a grant, once per connection, was not measured.
