# A replaced VM reconnected beside the destination of its successor

**Found by** an independent model tester of the client guards.

**Symptom.** After a detach and an attach, a second VM booted, read, and migrated within the host. The first VM then reconnected and wrote.

**Cause.** Every later incoming VM counted as the returning VM's own destination.

**Fix.** The registry stores the sequence at which the last VM that was not incoming connected. A VM that has been absent since before that gets no exception for a migration.

**Test.** `ClientRegistryTest.ReplacedVmDoesNotReconnectBesideTheDestinationOfItsSuccessor`.
