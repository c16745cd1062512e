# A restore of etcd undid revocations after an early change or a reboot of all nodes

**Found by** a model reviewer; the security manual listed it as a limit (K53).

**Symptom.** A key that was revoked after the snapshot worked again if an operator changed the list before a node had returned it, or if every node had rebooted.

**Cause.** The list with the later version replaced the other one, and nodes kept it only in memory-backed files.

**Fix.** Lists are merged. Keys are never admitted again, so their union is right. A node can be removed and allowed, so the list has the version of each node's last change, and the later one wins.
Replaying an old signed list therefore changes nothing. A node that gets a list without one of its changes keeps its own, enforces the union, and sends its own in the next heartbeat.
Servers also store the list in systemd's `STATE_DIRECTORY`. Hosts do not, since one server is enough, and a host's restart must not wait for a disk.

**Not covered.** A controller refuses a returned list whose signer has expired or was revoked since; the node logs that. A removal by release 3.0.0 has no version of its own, and returns only with a list that is later as a whole.

**Tests.** `test_changes_before_and_after_a_restore_are_merged` and `test_rebooted_servers_return_the_revocations` in `tests/integration/security/test_revocation_durability.py`.

**Cost.** The field `Revocations.node_changes`, with one entry for each node that was ever removed or allowed. One synced file write on each server per change.
