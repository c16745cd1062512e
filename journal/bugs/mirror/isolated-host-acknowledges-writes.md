# An isolated host acknowledges writes after its server was declared lost (a limit)

**Found by** the developers, as a documented limit; an independent model tester of leads reproduced it.

**Symptom.** A host and one server are cut off together. After `declare-lost --allow-data-loss` and a takeover, the old host still acknowledges writes, which are lost.

**Cause.** An ejection needs only the host and the survivor.

**Fix.** None exists within the promises. Each side of the partition has two histories with the same messages:

| Side | One history | The other | Required |
| --- | --- | --- | --- |
| The host and its server | Every other node is down, or cut off and waiting. | They are cut off, and an operator has moved the volume. | In the first, a healthy in-sync replica exists, so each write must be acknowledged within 2 s. |
| The other nodes | The two are destroyed. | They are cut off. | In the first, the volume is never served again unless an operator can give them up. |

No message crosses, so each side acts alike in both histories, however long it waits. The default already waits on the second side: the takeover does not start by itself, and the declaration
needs `--allow-data-loss`. The lost writes were saved while degraded, on the server that the operator gave up.

**Rejected.** A lease from the control plane, or from any other nodes, stops a degraded volume whenever those are down for longer than the lease, which breaks the 2 s bound. Any length is a choice between that
and a takeover that waits as long. A second confirmation that the host is dead gives the operator no new evidence. `ejection_witness = "etcd"` gives up the bound instead.

The table also covers a declaration that waits or refuses while the owner is silent. A destroyed owner is silent for ever, so a wait that ends does so in both histories, and one that does not end leaves no way to serve the volume again.
Sending the operator to `volume salvage` instead keeps the old volume consistent only in name: the guest moves to the copy, and the isolated host's writes are abandoned just the same. It would also
replace the documented recovery from a lost rack by a full copy of each volume.

**A second look, for 3.0,** found no fix either.

| Idea | Why not |
| --- | --- |
| The server stops once it has heard no controller for long, instead of the host | The same lease. In the first history its replica is healthy and the guest must not wait. |
| Only the ejection needs a third node, such as any other server | In the first history no third node answers. A volume that was degraded before the partition needs no ejection at all. |
| The takeover is refused until the host is proved dead | The product has no access to the host's power, and a destroyed host never proves anything. |
| Other servers pass the takeover on to the host | Helps only if the partition is incomplete. A controller or the volume's other server already does so, and the complete partition remains. |

The promises allow the outcome: the writes were saved while degraded, so they survive only as long as that server does, and the operator has declared that it does not. They are not destroyed, though. If the server returns,
its replica is kept for `volume salvage --from-lost-replica`.

**An independent model tester** checked the table, and tried to make the isolated side act differently in its two histories.

| Idea | Why not |
| --- | --- |
| A lease that lapses only while some third node answers, and none renews it | In the complete partition no third node answers, so it never lapses. |
| Stop only if controllers vanish *together with* the peer, which suggests a partition | The loss of a rack with the peer and etcd's majority looks the same, and is a first history. |
| Acknowledge, and merge the writes when the partition heals | Two guests have changed one file system. No order of their blocks is consistent. |

None works, so this is now a limit in the guarantees. The claim that the writes can be salvaged had no test, and holds.

**Test.** `test_isolated_host_is_given_up_only_explicitly_and_its_writes_can_be_salvaged` in `tests/integration/mirroring/test_lost_evidence.py`.

**With the etcd witness.** One of 9,000 simulator seeds with `roll_back_disk,restore_etcd,cut_all_power,roll_back_etcd` forced lost such writes, within the documented exception for a restore. After the declaration, the host started on an old state file and completed a prepared
ejection whose survivor was the lost replica. etcd stored it, and the volume then waited, which kept the writes. A restore to an empty etcd, a power loss of every node and that disk's loss of its last record then erased every trace, and the other replica served.
Refusing such a record would prevent that, but with the default witness it would turn the wait into a loss of writes that are already acknowledged. The controller does not know a host's witness, so this is unchanged.
