# After a detach of both hosts, the stopped source of a migration overwrote newer data

**Found by** an independent model tester of the clients.

**Symptom.** A vhost-user source that was never resumed reconnected after `volume detach` and `volume attach`, and replayed a write that the destination had since overwritten.
An NBD destination whose writes had been failed could write again in the same way.

**Cause.** Only the state file recorded that such a client is outdated, and the detach deletes it. The controller excludes neither host's clients if both are detached.

**Fix.** When the sockets close, the host lists the outdated vhost-user processes in its run directory. The next attachment holds their rings until the guest adds a request, as the
last one did. Refusing them was rejected, since a running VM counts as outdated after a tool's write on the peer. An NBD process whose writes fail is refused.

**Test.** `tests/integration/migration/test_old_client_writes.py`: `test_stopped_source_does_not_replay_after_both_hosts_are_detached`, `test_superseded_destination_is_refused_after_both_hosts_are_detached`.

The first version also listed the guest of a standby that could not ask its peer. An independent model tester of the fixes showed that the only VM's request then waited for good
(`test_request_runs_after_a_forced_detach_of_a_standby_whose_peer_is_down`). That was undone. So by the code, a source whose host never heard of the destination's write still replays after a detach of both hosts.

**Still open.** An NBD write that waits after an outage of its daemon runs if both hosts are detached and its host is attached again. It may belong to the only copy of the VM, so this is
[the open case of a source that has exited](terminated-destination-write.md).

**Still open,** found by an independent model tester of this fix. If the hosts were partitioned, the source's host has no report of the destination's write, so the source replays after the next attach. Counting every guest without a report as outdated hung a healthy VM, and was undone. Carrying the missing report into the next attachment was not tried. Test: `test_stopped_source_does_not_replay_after_a_partition_and_a_detach`.
