# A revocation stopped the heartbeats of a server whose system disk was frozen

**Found by** an independent model tester of the fix that keeps revocations through a reboot. No release has the bug.

**Symptom.** The server counted as down, and accepted a host that was revoked next.

**Cause.** The heartbeat's thread wrote and synchronized the file in `STATE_DIRECTORY`.

**Fix.** Another thread writes it, one list at a time. A later heartbeat starts the store of a newer list. The file in `run_directory` is no longer synchronized, and another independent model tester saw that an empty one then
hid the other after a power loss. A start now takes the higher version, and at equal versions the synchronized file (`test_rebooted_servers_return_the_revocations`).

**Test.** `test_server_with_a_frozen_state_directory_learns_each_revocation`.
