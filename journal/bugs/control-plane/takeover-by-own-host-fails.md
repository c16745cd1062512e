# A takeover failed with "not fenced" although no other host could write

**Found by** an independent model tester.

**Symptom.** A host rebooted, and its attach waited for a server. `volume attach --takeover` on that same host exited with 1, and warned of an old host that did not exist.
Sixteen combinations of restarts with both servers running did not reproduce it.

**Cause.** The command inferred the fence from the state `stalled`, which has many other causes.

**Fix.** The controller reports the fence itself. Other hosts are fenced after a clean detach, once the owner serves or has reported a record, and through each further grant to that owner.
Comparing the requested host with the owner would be wrong: a repeated takeover names the new owner, which has still not fenced the old one.

**Test.** `test_takeover_fails_only_while_another_host_may_write` in tests/integration/mirroring/test_host_restart.py.
