# Cases that no node can detect

In each table, every node that answers holds the same state in both histories, and waiting in the harmless one costs availability.
[An old disk without a peer](bugs/mirror/recent-disk-copy-served.md), [a single copy of format 1](bugs/mirror/format-1-data-unverified.md#a-single-copy-a-limit) and
[a copy of etcd's directories](recovery-states.md#a-copy-of-etcds-data-directories) have their histories elsewhere.

An independent model tester checked the three tables below by reading. The histories are indistinguishable, but a wait would be safe in both, so each case is a choice for availability and no proof that a fix is impossible.

## An old disk with a later write

A copy of A's disk has write 2 but not the acknowledged write 1. Usually its journal then has a gap, which lowers its intact sequence, or the peer B has an intent or lists write 1. `OvertakenWriteTest` covers a peer that
runs, restarts, restarts twice or stalls, with and without write 2. All eight cases passed with no change, so the stale read of [the membership journal](membership.md) is gone.

A journal has no gap if the server admitted write 2 first, as when write 1 waits for a free extent. The merge then gives B 1 s. This case comes from reading the code; a partial write beside slow reads did not reproduce it.

| | Harmless | Harmful |
| --- | --- | --- |
| Before | B stores write 1, and A stores write 2. All three machines lose power. | A's disk is copied at that moment. A then stores write 1, which is acknowledged. All three lose power, and the copy is put back. |
| At the attach | A has write 2 and no gap. B lists write 1, and its disk is frozen. | The same |
| Required | A is healthy and has every acknowledged write, so it serves. | Wait for B. |

B lists the range of write 1, so only the reads of that range would have to wait. That fix is still to be tried.

## A list of servers or losses that most nodes vouch for

Servers S1 to S3 and the old owner keep running, but reach no controller from time T until the restore, and that owner does not reach S4. The snapshot is from T, and S4 is down at the restore.

| | Harmless | Harmful |
| --- | --- | --- |
| After T | S4 fails. Nothing else changes. | Only S4 and a new server S5 reach a controller. S1 is declared lost with `--allow-data-loss`, and a new host takes over its volume on S4 and S5. Those three nodes then fail. |
| At the restore | etcd and S1 to S3 hold the lists of T. | The same |
| Required | The volume's owner vouches for S1, so that the volume is repaired. | Wait for S4. |

Asking every server instead of over half would make each restore wait for an operator whenever one of 300 servers is down, and the operator's confirmation rests on no more evidence from the nodes.
That is a choice for availability, and no promise of the brief forces it. Unless S4 is declared lost, a wait would be safe.

## A takeover in quorum mode that skips a replica

| | Harmless | Harmful |
| --- | --- | --- |
| Before | The host and A lose power at T, and B's server dies. | A's disk is copied at T. One more write is acknowledged on both, the same machines fail, and the copy is put back before a heartbeat. |
| At the takeover | A and etcd are as at T, and B is silent. | The same |
| Required | Serve from A within 10 s. | Wait for B. |

With three in-sync replicas, the second survivor has the write. The operator has chosen the 10 s with the mode. `trust_etcd_after_restart` is such a choice too, and the default waits.

## An independent check of other arguments

| Case | Verdict |
| --- | --- |
| [A silently lost last write](bugs/mirror/recent-disk-copy-served.md) | Holds for a disk that drops its last writes, since it can drop any commit mark too. A single *changed* block would be detected if the acknowledgement waited for the stored mark, so that part is a choice against a second disk operation per write. |
| [An isolated host after a declared loss](bugs/mirror/isolated-host-acknowledges-writes.md) | Holds. No message crosses, one side must acknowledge within 2 s, and the other already waits for the operator. |
| [A paused replica and a peer that then fails](bugs/overload/failing-replica-outlasts-peer.md) | Holds for the ejection. It does not show that the following writes must fail instead of waiting for the paused replica's resync. |
| [Some members of a failed group](snapshot-orders.md#groups) | Does not hold. Let the host store a commit mark once every member is confirmed, and report success only after that. A copy without the mark was never promised and need not be listed. A copy with it proves that the group was complete. The histories then differ, at the cost of one more round. |
| A snapshot that was being deleted reappears | Holds while no server has heard of the deletion, since only the lost history of etcd had it. No data is lost. |
