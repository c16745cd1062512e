# A delayed attempt created a group after its command had failed

**Found by** an independent model tester.

**Symptom.** The snapshots had writes from after the command's return.

**Cause.** The client cancelled only requests with a `name`, which a group's lacks.

**Fix.** It cancels a group on its first volume. Both transactions of an attempt check for that.

**Test.** `test_delayed_attempt_creates_no_group_after_a_refusal`.
