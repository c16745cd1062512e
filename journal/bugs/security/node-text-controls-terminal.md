# A node's texts reached the operator's terminal unescaped

**Found by** an independent model tester, from the code.

**Symptom.** A host's `failure_domain` or status could hold escape sequences and line breaks, which the command line printed.

**Cause.** Controllers checked only the size of what nodes send.

**Fix.** `SanitizeMessage` replaces the C0 and C1 control characters in every string of a node's request or reply, and the controller does the same with a node's error message.
Refusing such a request would let one odd path in an error message stop a node's heartbeats.

**Test.** `test_control_characters_of_a_host_do_not_reach_the_terminal` in `tests/integration/security/test_node_claims.py`.
