# A finished revert waited for the label of a dead server

**Found by** two independent model testers.

**Symptom.** An in-sync server died after the revert's last write. The volume could not be attached, even after `declare-lost`.

**Cause.** A revert ends once no in-sync replica's label names it. No write ejected the dead replica, and the repair attachment was detached as idle.

**Fix.** The repair attachment stays, or returns, until it has ejected that replica. Not waiting for the label would be faster, but in plaintext only the labels keep a restore from repeating the revert.

**Test.** `RevertScenario.RevertEndsIfAServerDiesAfterItsLastWrite`.
