# A node whose old address was reused was refused for good

**Found by** an independent model tester of the guards.

**Symptom.** In plaintext, two servers that swapped addresses never registered, and their guest hung.

**Cause.** Any answer at the old address counted as the predecessor still running.

**Fix.** The answer names the role and the node, and that of another node counts as no answer.

**Test.** `tests/integration/control_plane/test_node_presence.py`: `test_plaintext_servers_can_swap_their_addresses`.
