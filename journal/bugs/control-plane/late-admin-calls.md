# A delayed attempt of a finished command undid a later one

**Found by** an independent model tester who followed leads from the code (detach), and a second tester of the operator's tools (limit, handover, drain).

**Symptom.** A delayed detach disconnected a later guest, also of a new volume with that name. An old limit, owner or drain setting came back.

**Cause.** A request without effect was not remembered, most calls had no request id, and a deletion forgot the ids.

**Fix.** Every call that can undo another has an id, which is stored even if nothing changes. A new volume inherits the ids of its deleted predecessor. If a retry is refused, the command cancels its earlier attempts, or says that the outcome is unknown.

**Cost.** One more write to etcd for a deletion and for a request without effect.

**Test.** `test_delayed_attempt_of_a_finished_command_changes_nothing` in tests/integration/control_plane/test_late_calls.py, which fails at da9f91e.
