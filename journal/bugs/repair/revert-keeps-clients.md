# A VM from before a revert wrote into the reverted volume

**Found by** two independent model testers.

**Symptom.** With no fault, a QEMU that was absent during `detach`, `revert` and `attach` reconnected, and repeated its write or went on with its caches.

**Cause.** Only a guest's attach on another host displaced the former guest hosts. A revert writes through a repair attachment.

**Fix.** The start of a revert, and its adoption after a restore of etcd, replace the guest hosts by an unknown one. The next attach then raises `min_client_sequence` on any host.

**Test.** `RevertScenario.RevertRevokesTheClientsOfEarlierAttaches`.
