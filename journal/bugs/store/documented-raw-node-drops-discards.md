# The documented `raw` node dropped a guest's discards

**Found by** an independent model tester of the clients.

**Symptom.** With the arguments for an online resize over NBD, a discarded range kept its data.

**Cause.** The node lacked `discard=unmap`, without which QEMU ignores discards.

**Fix.** The manual has the option, and says that QEMU also ignores discards during `drive-backup`.

**Test.** None: the product is unchanged.
